package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/reflect/protoreflect"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/platform/syntax"
)

var errEventCountReached = errors.New("the event count is reached")

func init() {
	command := &cobra.Command{
		Use:   "watch",
		Short: "Print final operations in global order, as they are ordered",
		Long: `Print final operations in global order, one a line, until interrupted.

The last event of each batch has a cursor. --cursor resumes after that batch, on any node, with no gap
or repeat. The newest cursor also goes to standard error when the command ends.
An interruption is an error if --count has not been reached.`,
		Args: cobra.NoArgs,
	}
	flags, request := addClientFlags(command), new(pollardv1.WatchTransfersRequest)
	var fromHeight optionalHeightValue
	var countLimit, eventCount uint64
	command.Flags().StringVar(&request.Cursor, "cursor", "", "resume after this `cursor`")
	command.Flags().Var(&fromHeight, "from-height", "the first height to print (default: the next one)")
	command.Flags().Func("account", "print only operations that involve these comma-separated `accounts`", newListParser(&request.Accounts))
	command.Flags().Func("shard", "print only operations that involve these comma-separated `shards`", newListParser(&request.Shards))
	command.Flags().BoolVar(&request.IncludeRejected, "rejected", false, "print rejected operations too")
	command.Flags().Var((*decimalValue)(&countLimit), "count", "stop after the batch that reaches this many events")
	refuseZeroFlags(command, "count")
	command.MarkFlagsMutuallyExclusive("cursor", "from-height")
	command.RunE = flags.withClient(func(command *cobra.Command, ledger *client.Client, _ []string) error {
		request.FromHeight = fromHeight.height
		output, cursor := bufio.NewWriterSize(command.OutOrStdout(), 64<<10), ""
		err := ledger.WatchTransfers(command.Context(), request, func(response *pollardv1.WatchTransfersResponse) error {
			if err := errors.Join(writeEvents(output, response, flags.json), output.Flush()); err != nil {
				return err
			}
			cursor = response.GetCursor()
			if eventCount += uint64(len(response.GetEvents())); countLimit != 0 && eventCount >= countLimit {
				return errEventCountReached
			}
			return nil
		})
		if cursor != "" {
			command.PrintErrln("Resume with --cursor", cursor)
		}
		switch isInterrupted := command.Context().Err() != nil; {
		case errors.Is(err, errEventCountReached):
			return nil
		case isInterrupted && countLimit != 0:
			return fmt.Errorf("interrupted after %d of the %d events of --count", eventCount, countLimit)
		case isInterrupted && cursor == "":
			return errors.New("interrupted before any node had started the feed")
		case isInterrupted:
			return nil
		}
		return err
	})
	rootCommand.AddCommand(command)
}

// newListParser returns a flag function that appends comma-separated decimal numbers to list.
func newListParser[T uint32 | uint64](list *[]T) func(string) error {
	return func(text string) error {
		for element := range strings.SplitSeq(text, ",") {
			value, err := syntax.ParseInteger[T](strings.TrimSpace(element))
			if err != nil {
				return err
			}
			*list = append(*list, value)
		}
		return nil
	}
}

func writeEvents(output io.Writer, response *pollardv1.WatchTransfersResponse, isJSON bool) (err error) {
	events, encoder := response.GetEvents(), json.NewEncoder(output)
	for index := 0; index < len(events) && err == nil; index++ {
		line := newEventLine(events[index])
		if index == len(events)-1 {
			line.Cursor = response.GetCursor()
		}
		if isJSON {
			err = encoder.Encode(line)
		} else {
			_, err = fmt.Fprintln(output, line)
		}
	}
	return err
}

// eventLine is a flat TransferEvent. A struct encodes several times faster than a reflected message.
type eventLine struct {
	Height       uint64              `json:"height"`
	Position     uint32              `json:"position"`
	Time         string              `json:"time"`
	Status       string              `json:"status"`
	Reason       string              `json:"reason,omitempty"`
	Kind         string              `json:"kind"`
	ID           string              `json:"id"`
	From         uint64              `json:"from"`
	To           uint64              `json:"to"`
	Amount       uint64              `json:"amount"`
	Reference    string              `json:"reference"`
	Code         uint32              `json:"code,omitempty"`
	ExternalID   string              `json:"external_id,omitempty"`
	Credits      []*pollardv1.Credit `json:"credits,omitempty"`
	ExpiresAt    string              `json:"expires_at,omitempty"`
	HoldID       string              `json:"hold_id,omitempty"`
	PaymentID    string              `json:"payment_id,omitempty"`
	Account      uint64              `json:"account,omitempty"`
	Refunder     uint64              `json:"refunder,omitempty"`
	Linked       bool                `json:"linked,omitempty"`
	Force        bool                `json:"force,omitempty"`
	Counterparty uint64              `json:"counterparty,omitempty"`
	*pollardv1.ChangedLimits
	AccountCode *uint32 `json:"account_code,omitempty"`
	Cause       *uint32 `json:"cause,omitempty"`
	Caller      string  `json:"caller"`
	Cursor      string  `json:"cursor,omitempty"`
}

func newEventLine(event *pollardv1.TransferEvent) *eventLine {
	transfer := event.GetTransfer()
	line := &eventLine{
		Height: event.GetHeight(), Position: event.GetPosition(), Time: event.GetTime().AsTime().Format(statementTimeLayout),
		Status: event.GetStatus().String(), Reason: event.GetReason(), Kind: transfer.GetKind().String(), ID: transfer.GetId(),
		From: transfer.GetFrom(), To: transfer.GetTo(), Amount: transfer.GetAmount(), Reference: transfer.GetReference(),
		Credits: transfer.GetCredits(), HoldID: transfer.GetHoldId(), PaymentID: transfer.GetPaymentId(), Account: event.GetAccount(),
		Refunder: transfer.GetRefunder(), Linked: transfer.GetLinked(), Force: transfer.GetForce(), Caller: event.GetCaller(),
		Code: transfer.GetCode(), ExternalID: transfer.GetExternalId(), AccountCode: event.AccountCode, Cause: event.Cause, Counterparty: transfer.GetCounterparty(),
	}
	if c := event.GetLimits(); c != nil {
		line.ChangedLimits = &pollardv1.ChangedLimits{
			OverdraftLimit: c.OverdraftLimit, MaxBalance: c.MaxBalance, RemoveMaxBalance: c.RemoveMaxBalance,
			DailyDebitLimit: c.DailyDebitLimit, RemoveDailyDebitLimit: c.RemoveDailyDebitLimit,
			MonthlyDebitLimit: c.MonthlyDebitLimit, RemoveMonthlyDebitLimit: c.RemoveMonthlyDebitLimit,
			DailyCreditLimit: c.DailyCreditLimit, RemoveDailyCreditLimit: c.RemoveDailyCreditLimit,
			MonthlyCreditLimit: c.MonthlyCreditLimit, RemoveMonthlyCreditLimit: c.RemoveMonthlyCreditLimit,
		}
	}
	if transfer.GetExpiresAt() != nil {
		line.ExpiresAt = transfer.GetExpiresAt().AsTime().Format(statementTimeLayout)
	}
	return line
}

func (l *eventLine) String() string {
	return string(l.appendFields(fmt.Appendf(nil, "%s height=%d %s %s id=%s from=%d", l.Time, l.Height, l.Status, l.Kind, l.ID, l.From)))
}

// appendFields appends the fields that follow the operation's identity.
func (l *eventLine) appendFields(text []byte) []byte {
	text = fmt.Appendf(text, " to=%d amount=%d", l.To, l.Amount)
	for _, credit := range l.Credits {
		text = fmt.Appendf(text, " credit=%d:%d", credit.GetTo(), credit.GetAmount())
	}
	if l.Account != 0 {
		text = fmt.Appendf(text, " account=%d", l.Account)
	}
	if l.Refunder != 0 {
		text = fmt.Appendf(text, " refunder=%d", l.Refunder)
	}
	if l.Code != 0 {
		text = fmt.Appendf(text, " code=%d", l.Code)
	}
	if l.AccountCode != nil {
		text = fmt.Appendf(text, " account_code=%d", *l.AccountCode)
	}
	if l.Cause != nil {
		text = fmt.Appendf(text, " cause=%d", *l.Cause)
	}
	if l.Counterparty != 0 {
		text = fmt.Appendf(text, " counterparty=%d", l.Counterparty)
	}
	if l.ChangedLimits != nil {
		text = appendChangedLimits(text, l.ProtoReflect())
	}
	for _, flag := range [...]struct {
		text  string
		isSet bool
	}{{" linked=true", l.Linked}, {" force=true", l.Force}} {
		if flag.isSet {
			text = append(text, flag.text...)
		}
	}
	for _, field := range [...][2]string{
		{"reason", l.Reason}, {"expires_at", l.ExpiresAt}, {"hold_id", l.HoldID}, {"payment_id", l.PaymentID},
		{"reference", l.Reference}, {"external_id", l.ExternalID}, {"caller", l.Caller}, {"cursor", l.Cursor},
	} {
		if field[1] != "" {
			text = fmt.Appendf(text, " %s=%q", field[0], field[1])
		}
	}
	return text
}

// appendChangedLimits appends the fields that are set, in their order. A removed limit has the value none.
func appendChangedLimits(text []byte, limits protoreflect.Message) []byte {
	fields := limits.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		switch name, isRemoval := strings.CutPrefix(string(field.Name()), "remove_"); {
		case !limits.Has(field):
		case isRemoval:
			text = fmt.Appendf(text, " %s=none", name)
		default:
			text = fmt.Appendf(text, " %s=%d", name, limits.Get(field).Uint())
		}
	}
	return text
}
