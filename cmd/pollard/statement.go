package main

import (
	"bufio"
	"encoding/csv"
	"encoding/json"
	"errors"
	"io"
	"iter"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/csvoutput"
)

// statementTimeLayout is RFC 3339 with a fixed width, so that times sort as text.
const statementTimeLayout = "2006-01-02T15:04:05.000000Z"

func init() {
	command := &cobra.Command{
		Use:   "statement --account ACCOUNT",
		Short: "Print an account's entries with their running balance, as CSV",
		Long:  "Print an account's entries with their running balance, as CSV, or with --json as one object a line.",
	}
	flags, heights := addClientFlags(command), addHeightFlags(command)
	request := &pollardv1.ListEntriesRequest{Limit: client.MaxBatchSize}
	var since periodValue
	var limit uint64
	command.Flags().Var((*decimalValue)(&request.Account), "account", "the account")
	command.Flags().Var((*decimalValue)(&request.FromHeight), "from-height", "the first height to include")
	command.Flags().Var(&since, "since", "the first `time` or UTC date to include, instead of --from-height")
	command.Flags().BoolVar(&request.Descending, "descending", false, "print the newest entry first")
	command.Flags().Var((*decimalValue)(&limit), "limit", "the most entries to print (default: all)")
	command.MarkFlagsMutuallyExclusive("from-height", "since")
	requireFlagsOrArguments(command, "account")
	command.RunE = flags.withClient(func(command *cobra.Command, ledger *client.Client, _ []string) (err error) {
		if request.Height, err = heights.resolveHeight(command.Context(), ledger); err != nil {
			return err
		}
		if !since.first.IsZero() {
			previousHeight, err := ledger.FindHeight(command.Context(), since.first.Add(-time.Nanosecond))
			if err != nil {
				return err
			}
			request.FromHeight = previousHeight + 1
		}
		if limit != 0 {
			request.Limit = uint32(min(limit, client.MaxBatchSize))
		}
		output := bufio.NewWriter(command.OutOrStdout())
		if err := writeStatement(output, ledger.IterateEntries(command.Context(), request), limit, flags.json); err != nil {
			return err
		}
		return output.Flush()
	})
	rootCommand.AddCommand(command)
}

// writeStatement writes limit entries, or all if limit is 0.
func writeStatement(output io.Writer, entries iter.Seq2[*pollardv1.Entry, error], limit uint64, isJSON bool) error {
	rows, objects := csv.NewWriter(output), json.NewEncoder(output)
	var writeError error
	if !isJSON {
		writeError = rows.Write([]string{"height", "time", "id", "from", "kind", "counterparty", "amount", "balance", "reference"})
	}
	var count uint64
	for entry, err := range entries {
		if err := errors.Join(err, writeError); err != nil {
			return err
		}
		if isJSON {
			writeError = objects.Encode(convertMessage(entry.ProtoReflect()))
		} else {
			writeError = rows.Write(formatEntry(entry))
		}
		if count++; count == limit {
			break
		}
	}
	rows.Flush()
	return errors.Join(writeError, rows.Error())
}

func formatEntry(entry *pollardv1.Entry) []string {
	return []string{
		strconv.FormatUint(entry.GetHeight(), 10), entry.GetTime().AsTime().Format(statementTimeLayout), entry.GetId(),
		strconv.FormatUint(entry.GetFrom(), 10), formatKind(entry.GetKind()), strconv.FormatUint(entry.GetCounterparty(), 10),
		strconv.FormatInt(entry.GetAmount(), 10), strconv.FormatUint(entry.GetBalance(), 10), csvoutput.EscapeFormula(entry.GetReference()),
	}
}

func formatKind(kind pollardv1.Kind) string {
	return strings.ToLower(strings.TrimPrefix(kind.String(), "KIND_"))
}
