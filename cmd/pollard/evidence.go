package main

import (
	"cmp"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"google.golang.org/protobuf/encoding/protojson"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/evidence"
)

// maxEvidenceFileBytes is above the JSON of evidence with evidence.MaxLinks links.
const maxEvidenceFileBytes = 8 << 20

func init() {
	command := &cobra.Command{Use: "evidence", Short: "Print evidence that 'pollard verify' checks offline"}
	flags := addClientFlags(command)
	command.AddCommand(newTransferEvidenceCommand(flags), newBalanceEvidenceCommand(flags))
	rootCommand.AddCommand(command, newVerifyCommand())
}

func newTransferEvidenceCommand(flags *clientFlags) *cobra.Command {
	command := &cobra.Command{Use: "transfer --from ACCOUNT --id ID", Short: "Print evidence of an ordered operation"}
	key := addKeyFlags(command)
	var anchor optionalHeightValue
	command.Flags().Var(&anchor, "anchor-height", "the height whose chain hash the verifier has (default: the operation's)")
	command.RunE = flags.withClient(func(command *cobra.Command, ledger *client.Client, _ []string) error {
		result, err := ledger.GetTransferEvidence(command.Context(), *key, anchor.height)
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
chain hash at the evidence's anchor height, from a source that you trust, such as your own audit.`,
		Args: cobra.ExactArgs(1),
	}
	var chainHash block.Hash
	command.Flags().Var((*hashValue)(&chainHash), "chain-hash", "the trusted chain hash")
	isJSON := command.Flags().Bool("json", false, "print JSON")
	cobra.CheckErr(command.MarkFlagRequired("chain-hash"))
	command.RunE = func(command *cobra.Command, arguments []string) error {
		data, err := readEvidence(command.InOrStdin(), arguments[0])
		if err != nil {
			return err
		}
		fact, err := evidence.Verify(data, chainHash)
		if err != nil {
			return fmt.Errorf("verification failed: %w", err)
		}
		return printFact(command, fact, *isJSON)
	}
	return command
}

func readEvidence(input io.Reader, path string) ([]byte, error) {
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		input = file
	}
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), maxEvidenceFileBytes))
	// The responses for a transfer and for a balance have the same JSON.
	var response pollardv1.GetTransferEvidenceResponse
	if err := cmp.Or(err, protojson.Unmarshal(text, &response)); err != nil {
		return nil, fmt.Errorf("%s is not an evidence file of at most %d bytes: %w", path, maxEvidenceFileBytes, err)
	}
	return response.GetEvidence().GetData(), nil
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

func printFact(command *cobra.Command, fact *evidence.Fact, isJSON bool) error {
	fields := []namedValue{
		{"account", fact.AccountID}, {"settled_balance", fact.Account.Balance}, {"held", fact.Account.Held},
		{"frozen", fact.Account.Frozen}, {"treasury", fact.Account.Treasury},
	}
	if operation := fact.Operation; operation != nil {
		payments, status := []verifiedPayment{}, pollardv1.Status_STATUS_FINAL
		operation.VisitPayments(func(to block.AccountID, amount uint64) { payments = append(payments, verifiedPayment{to, amount}) })
		if operation.Result != block.ResultOK {
			status = pollardv1.Status_STATUS_REJECTED
		}
		fields = []namedValue{
			{"status", status.String()}, {"result", operation.Result.String()}, {"kind", operation.Kind.String()},
			{"id", operation.ID.String()}, {"from", operation.From}, {"to", operation.To}, {"amount", operation.Amount},
			{"payments", payments}, {"reference", operation.Reference},
		}
	}
	fields = append(fields, namedValue{"height", fact.Height})
	if fact.Height != 0 {
		fields = append(fields, namedValue{"time", fact.Timestamp.Time()}, namedValue{"prover_key", fmt.Sprintf("%x", fact.ProverKey)})
	}
	if isJSON {
		object := map[string]any{"anchor_height": fact.AnchorHeight}
		for _, field := range fields {
			object[field.name] = field.value
		}
		return printJSON(command, object)
	}
	table := newTable(command, fmt.Sprintf("Verified against the chain hash at height %d:", fact.AnchorHeight))
	for _, field := range fields {
		format := "%s\t%v\n"
		if field.name == "reference" {
			format = "%s\t%q\n"
		}
		fmt.Fprintf(table, format, field.name, field.value)
	}
	return table.Flush()
}
