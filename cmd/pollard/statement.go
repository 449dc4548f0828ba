package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/gateway/codec"
	"github.com/pollard-pay/pollard/internal/platform/syntax"
	"github.com/pollard-pay/pollard/internal/tools/csv/csvoutput"
)

// statementTimeLayout is RFC 3339 with a fixed width, so that times sort as text.
const statementTimeLayout = "2006-01-02T15:04:05.000000Z"

var errFutureStart = errors.New("its opening balance is not settled")

func init() {
	command := &cobra.Command{
		Use:   "statement --account ACCOUNT",
		Short: "Print an account's entries with their running balance, as CSV",
		Long: "Print an account's entries with their running balance, as CSV, or with --json as one object a line.\n\n" +
			"The opening and closing balances and the totals of a whole statement go to standard error.",
	}
	flags, heights := addClientFlags(command), addHeightFlags(command)
	request := &pollardv1.ListEntriesRequest{Limit: client.MaxBatchSize}
	var since periodValue
	var limit uint64
	command.Flags().Var((*decimalValue)(&request.Account), "account", "the account")
	command.Flags().Var((*decimalValue)(&request.FromHeight), "from-height", "the first height to include")
	command.Flags().Var(&since, "since", "the first `time` or date to include, instead of --from-height")
	command.Flags().BoolVar(&request.Descending, "descending", false, "print the newest entry first")
	command.Flags().Var((*decimalValue)(&limit), "limit", "the most entries to print (default: all)")
	command.Flags().Func("id", "print only the entries of the operation or the hold with this `UUID`", func(text string) error {
		request.Id = &text
		return new(uuidValue).Set(text)
	})
	command.Flags().Func("reference", "print only the entries with exactly this `text`", func(text string) error {
		request.Reference = &text
		return nil
	})
	command.Flags().Func("external-id", "print only the payments, captures and refunds with exactly this key, which is `text`", func(text string) error {
		request.ExternalId = &text
		return nil
	})
	isSummary := command.Flags().Bool("summary", false, "print only the opening and closing balances and the totals, to standard output")
	refuseZeroFlags(command, "limit")
	for _, name := range []string{"id", "reference", "external-id", "limit"} {
		command.MarkFlagsMutuallyExclusive("summary", name)
	}
	command.MarkFlagsMutuallyExclusive("from-height", "since")
	requireFlagsOrArguments(command, "account")
	command.RunE = flags.withClient(func(command *cobra.Command, ledger *client.Client, _ []string) (err error) {
		for _, period := range []*periodValue{&since, &heights.until} {
			if err := period.applyUTCOffset(command.Context(), ledger); err != nil {
				return err
			}
		}
		if since.isSet() && heights.until.isSet() && since.Start.After(heights.until.GetLastInstant()) {
			return fmt.Errorf("--since %s is after --until %s", since.Start.Format(time.RFC3339Nano), heights.until.GetLastInstant().Format(time.RFC3339Nano))
		}
		request.Height, err = heights.resolveHeight(command, ledger)
		if err == nil || errors.Is(err, errBeforeGenesis) {
			err = cmp.Or(resolveFirstHeight(command.Context(), ledger, since, request), err)
		}
		// A period before the genesis or in the future has an empty list of entries, but no balances.
		lacksBalances := errors.Is(err, errBeforeGenesis) || errors.Is(err, errFutureStart)
		if lacksBalances && !*isSummary {
			command.PrintErrln(err)
		} else if err != nil {
			return err
		}
		if limit != 0 {
			request.Limit = uint32(min(limit, client.MaxBatchSize))
		}
		pages := ledger.IteratePages(command.Context(), request)
		if *isSummary {
			return printSummary(command, pages, flags.json)
		}
		output := bufio.NewWriterSize(command.OutOrStdout(), 64<<10)
		summary, err := writeStatement(output, pages, limit, flags.json)
		if err != nil {
			return err
		}
		err = output.Flush()
		if summary != nil && err == nil && !lacksBalances {
			command.PrintErrln(formatSummary(summary))
		}
		return err
	})
	rootCommand.AddCommand(command)
}

// resolveFirstHeight sets request.FromHeight from since, if that is set. With errFutureStart, request selects no entry.
func resolveFirstHeight(ctx context.Context, ledger *client.Client, since periodValue, request *pollardv1.ListEntriesRequest) error {
	start := fmt.Sprint("--from-height ", request.GetFromHeight())
	// No block precedes the year 1970, and the API refuses a time before the year 1.
	if since.isSet() && since.Start.Unix() > 0 {
		previousHeight, err := since.waitForHeight(ctx, ledger, func(period syntax.Period) time.Time { return period.Start.Add(-time.Nanosecond) })
		start = "--since " + since.Start.Format(time.RFC3339Nano)
		request.FromHeight = previousHeight + 1
		if errors.Is(err, errFutureTime) && request.Height == nil {
			request.Height = &previousHeight
			return fmt.Errorf("%s %v, so %w", start, err, errFutureStart)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", start, err)
		}
	}
	// A period that starts directly after its last height is empty, and has that height's balances.
	if request.Height != nil && max(request.GetFromHeight(), 1)-1 > request.GetHeight() {
		return fmt.Errorf("%s is after the statement's last height, %d", start, request.GetHeight())
	}
	return nil
}

type statementPages = iter.Seq2[*pollardv1.ListEntriesResponse, error]

// writeStatement writes limit entries, or all if limit is 0. It returns the statement's summary if it has written all.
func writeStatement(output io.Writer, pages statementPages, limit uint64, isJSON bool) (summary *pollardv1.StatementSummary, writeError error) {
	rows, object, times := csv.NewWriter(output), lineEncoder{isJSON: true}, new(timeFormatter)
	if !isJSON {
		writeError = rows.Write([]string{
			"height", "time", "id", "from", "kind", "counterparty", "amount", "balance", "reference", "overdrawn", "hold_id", "payment_id", "code", "external_id",
		})
	}
	remainingCount := cmp.Or(limit, math.MaxUint64)
	for page, err := range pages {
		entries := page.GetEntries()
		summary = page.GetSummary()
		if uint64(len(entries)) > remainingCount {
			entries, summary = entries[:remainingCount], nil
		}
		for index := 0; index < len(entries) && writeError == nil; index++ {
			if isJSON {
				writeError = object.writeEntry(output, entries[index])
			} else {
				writeError = rows.Write(formatEntry(entries[index], times))
			}
		}
		if err := errors.Join(err, writeError); err != nil {
			return nil, err
		}
		remainingCount -= uint64(len(entries))
		if remainingCount == 0 {
			break
		}
	}
	rows.Flush()
	return summary, rows.Error()
}

func printSummary(command *cobra.Command, pages statementPages, isJSON bool) error {
	var summary *pollardv1.StatementSummary
	for page, err := range pages {
		summary = page.GetSummary()
		if err != nil {
			return err
		}
	}
	switch {
	case summary == nil:
		return errors.New("a total exceeds 2^64 - 1: select a shorter period")
	case isJSON:
		return printJSON(command, summary)
	}
	_, err := fmt.Fprintln(command.OutOrStdout(), formatSummary(summary))
	return err
}

func formatSummary(summary *pollardv1.StatementSummary) string {
	return fmt.Sprintf("Opening balance %d, debits %d, credits %d, closing balance %d",
		summary.GetOpeningBalance(), summary.GetDebitTotal(), summary.GetCreditTotal(), summary.GetClosingBalance())
}

func formatEntry(entry *pollardv1.Entry, times *timeFormatter) []string {
	return []string{
		strconv.FormatUint(entry.GetHeight(), 10), times.formatTime(entry.GetTime()), entry.GetId(),
		strconv.FormatUint(entry.GetFrom(), 10), formatKind(entry.GetKind()), strconv.FormatUint(entry.GetCounterparty(), 10),
		strconv.FormatInt(entry.GetAmount(), 10), strconv.FormatUint(entry.GetBalance(), 10), csvoutput.EscapeFormula(entry.GetReference()),
		strconv.FormatUint(entry.GetOverdrawn(), 10), entry.GetHoldId(), entry.GetPaymentId(),
		strconv.FormatUint(uint64(entry.GetCode()), 10), csvoutput.EscapeFormula(entry.GetExternalId()),
	}
}

// writeEntry writes a line of the JSON that convertMessage gives for entry.
func (e *lineEncoder) writeEntry(output io.Writer, entry *pollardv1.Entry) error {
	if err := entry.GetTime().CheckValid(); err != nil {
		return err
	}
	e.text = strconv.AppendInt(append(e.text[:0], `{"amount":`...), entry.GetAmount(), 10)
	e.addNumber("balance", entry.GetBalance())
	e.addNumber("code", uint64(entry.GetCode()))
	e.addNumber("counterparty", entry.GetCounterparty())
	e.addString("external_id", entry.GetExternalId())
	e.addNumber("from", entry.GetFrom())
	e.addNumber("height", entry.GetHeight())
	e.addString("hold_id", entry.GetHoldId())
	e.addString("id", entry.GetId())
	e.addString("kind", getEnumName(entry.GetKind(), pollardv1.Kind_name))
	e.addNumber("overdrawn", entry.GetOverdrawn())
	e.addString("payment_id", entry.GetPaymentId())
	e.addString("reference", entry.GetReference())
	e.addName("time")
	e.text = append(codec.AppendTimestamp(e.text, entry.GetTime()), "}\n"...)
	_, err := output.Write(e.text)
	return err
}

func formatKind(kind pollardv1.Kind) string {
	return strings.ToLower(strings.TrimPrefix(getEnumName(kind, pollardv1.Kind_name), "KIND_"))
}
