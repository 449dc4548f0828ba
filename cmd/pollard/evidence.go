package main

import (
	"fmt"

	"github.com/spf13/cobra"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/evidence"
)

func init() {
	command := &cobra.Command{Use: "evidence", Short: "Print evidence that 'pollard verify' checks offline"}
	flags := addClientFlags(command)
	command.AddCommand(newTransferEvidenceCommand(flags), newBalanceEvidenceCommand(flags))
	rootCommand.AddCommand(command, newVerifyCommand())
}

func newTransferEvidenceCommand(flags *clientFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "transfer --from ACCOUNT --id ID",
		Short: "Print evidence of an ordered operation",
		Long:  "Print evidence of an ordered operation. One with several payees needs --to or --all-credits.",
	}
	key := addKeyFlags(command)
	var payee uint64
	command.Flags().Var((*decimalValue)(&payee), "to", "print this payee's evidence, which shows no other payee and no total")
	showsAllCredits := command.Flags().Bool("all-credits", false, "print the payer's evidence, which shows every payee and amount")
	command.MarkFlagsMutuallyExclusive("to", "all-credits")
	var anchor optionalHeightValue
	command.Flags().Var(&anchor, "anchor-height", "the height whose chain hash the verifier has (default: the operation's)")
	command.RunE = flags.withClient(func(command *cobra.Command, ledger *client.Client, _ []string) (err error) {
		var result *pollardv1.Evidence
		switch {
		case command.Flags().Changed("to"):
			result, err = ledger.GetPayeeEvidence(command.Context(), *key, payee, anchor.height)
		case *showsAllCredits:
			result, err = ledger.GetPayerEvidence(command.Context(), *key, anchor.height)
		default:
			result, err = ledger.GetTransferEvidence(command.Context(), *key, anchor.height)
		}
		if err != nil {
			return err
		}
		return printJSON(command, &pollardv1.GetTransferEvidenceResponse{Evidence: result})
	})
	return command
}

func newBalanceEvidenceCommand(flags *clientFlags) *cobra.Command {
	command := &cobra.Command{Use: "balance --account ACCOUNT", Short: "Print evidence of an account in the newest block of its shard"}
	var account uint64
	command.Flags().Var((*decimalValue)(&account), "account", "the account")
	requireFlagsOrArguments(command, "account")
	command.RunE = flags.withClient(func(command *cobra.Command, ledger *client.Client, _ []string) error {
		result, err := ledger.GetBalanceEvidence(command.Context(), account)
		if err != nil {
			return err
		}
		return printJSON(command, &pollardv1.GetBalanceEvidenceResponse{Evidence: result})
	})
	return command
}

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify FILE --chain-hash HASH",
		Short: "Check evidence against a chain hash, offline",
		Long: `Check evidence against a chain hash, offline, and print what it shows.

FILE is the output of 'pollard evidence' or the API's JSON response; - is standard input. HASH is the
chain hash at the evidence's anchor height, from a source that you trust, such as your own audit.

The command succeeds only for evidence of a successful operation or of a balance.`,
		Args: cobra.ExactArgs(1),
	}
	var chainHash block.Hash
	command.Flags().Var((*hashValue)(&chainHash), "chain-hash", "the trusted chain hash")
	isJSON := command.Flags().Bool("json", false, "print JSON")
	allowsRejected := command.Flags().Bool("allow-rejected", false, "also succeed for evidence of a rejected operation")
	cobra.CheckErr(command.MarkFlagRequired("chain-hash"))
	command.RunE = func(command *cobra.Command, arguments []string) error {
		// The responses for a transfer and for a balance have the same JSON.
		var response pollardv1.GetTransferEvidenceResponse
		if err := readJSONFile(command.InOrStdin(), arguments[0], "an evidence file", &response); err != nil {
			return err
		}
		fact, err := evidence.Verify(response.GetEvidence().GetData(), chainHash)
		if err != nil {
			return fmt.Errorf("verification failed: %w", err)
		}
		if err := printFact(command, fact, *isJSON); err != nil || !isRejection(fact) || *allowsRejected {
			return err
		}
		return fmt.Errorf("operation %s was rejected with %s and moved no money; --allow-rejected accepts evidence of a rejection",
			fact.Operation.ID, fact.Operation.Result)
	}
	return command
}

func isRejection(fact *evidence.Fact) bool {
	return fact.Operation != nil && fact.Operation.Result != block.ResultOK
}

type namedValue struct {
	name  string
	value any
}

type verifiedPayment struct {
	To     block.AccountID `json:"to"`
	Amount uint64          `json:"amount"`
}

func (p verifiedPayment) String() string { return fmt.Sprintf("(%d to account %d)", p.Amount, p.To) }

// listOptionalFields returns those of the operation's further fields that are set.
func listOptionalFields(operation *block.Operation) (fields []namedValue) {
	addIf := func(isSet bool, name string, value any) {
		if isSet {
			fields = append(fields, namedValue{name, value})
		}
	}
	details, namesPayment := operation.GetDetails(), operation.Kind.NamesPayment()
	addIf(details.Target.From != 0 && !namesPayment, "hold_id", details.Target.ID.String())
	addIf(namesPayment, "payment_id", details.Target.ID.String())
	addIf(details.Refunder != 0, "refunder", details.Refunder)
	addIf(details.Link.HasNext() || details.LinksNext, "linked", true)
	addIf(details.Force, "force", true)
	addIf(details.Limits.SetsOverdraft, "overdraft_limit", details.Limits.Overdraft)
	details.VisitFields(func(name string, value any) {
		_, isLimit := value.(block.Limit)
		addIf(!isLimit && name != "stage" && name != "links_next", name, value)
	})
	return appendLimitFields(fields, details.GetLimitChanges())
}

// appendLimitFields appends an account's limits, or a change of them.
func appendLimitFields(fields []namedValue, limits block.Limits) []namedValue {
	for kind, limit := range limits {
		switch name := block.LimitKind(kind).GetColumnName(); limit {
		case 0:
		case block.RemovedLimit:
			fields = append(fields, namedValue{"remove_" + name, true})
		default:
			fields = append(fields, namedValue{name, limit.GetAmount()})
		}
	}
	return fields
}

func printFact(command *cobra.Command, fact *evidence.Fact, isJSON bool) error {
	fields := []namedValue{
		{"account", fact.AccountID}, {"settled_balance", fact.Account.Balance}, {"held", fact.Account.Held},
		{"frozen", fact.Account.IsFrozen()}, {"treasury", fact.Account.Treasury}, {"closed", fact.Account.Closed},
		{"overdrawn", fact.Account.Overdrawn}, {"overdraft_limit", fact.Account.OverdraftLimit}, {"code", fact.Account.Code},
	}
	if fact.Account.IsFrozen() {
		fields = append(fields, namedValue{"freeze_causes", fact.Account.FreezeCauses.ListCauses()})
	}
	fields = appendLimitFields(fields, fact.Account.Limits)
	if operation := fact.Operation; operation != nil {
		payments, status := []verifiedPayment{}, pollardv1.Status_STATUS_FINAL
		operation.VisitPayments(func(to block.AccountID, amount uint64) { payments = append(payments, verifiedPayment{to, amount}) })
		if isRejection(fact) {
			status = pollardv1.Status_STATUS_REJECTED
		}
		to, amount := operation.GetResolvedPayment()
		fields = []namedValue{
			{"status", status.String()}, {"result", operation.Result.String()}, {"kind", operation.Kind.String()},
			{"id", operation.ID.String()}, {"from", operation.From}, {"to", to}, {"amount", amount},
			{"payments", payments}, {"reference", operation.GetReference()},
		}
		fields = append(fields, listOptionalFields(operation)...)
	}
	if fact.IsPayeeView {
		fields = append(fields, namedValue{"payee_only", true})
	}
	fields = append(fields, namedValue{"height", fact.Height})
	if fact.Height != 0 {
		fields = append(fields, namedValue{"time", fact.Timestamp.Time()})
	}
	if isJSON {
		object := map[string]any{"anchor_height": fact.AnchorHeight}
		for _, field := range fields {
			object[field.name] = field.value
		}
		return printJSON(command, object)
	}
	heading := "Verified against the chain hash at height %d:"
	if isRejection(fact) {
		heading = "REJECTED, according to the chain hash at height %d:"
	}
	table := newTable(command, fmt.Sprintf(heading, fact.AnchorHeight))
	for _, field := range fields {
		format := "%s\t%v\n"
		if field.name == "reference" {
			format = "%s\t%q\n"
		}
		fmt.Fprintf(table, format, field.name, field.value)
	}
	return table.Flush()
}
