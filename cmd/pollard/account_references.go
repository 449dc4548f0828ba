package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"

	"connectrpc.com/connect/v2"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/cluster/genesis"
	"github.com/pollard-pay/pollard/internal/tools/csv/csvinput"
	"github.com/pollard-pay/pollard/internal/tools/csv/csvoutput"
)

// maxReferenceBatches keeps about 60,000 references waiting for their blocks.
const maxReferenceBatches = 8

func newFindAccountsCommand(flags *clientFlags) *cobra.Command {
	return &cobra.Command{
		Use: "find REFERENCE...", Short: "Print the account of each unique reference; fail if one has none", Args: cobra.MinimumNArgs(1),
		RunE: flags.withClient(func(command *cobra.Command, ledger *client.Client, references []string) error {
			ids, err := ledger.FindAccounts(command.Context(), references...)
			if err != nil {
				return err
			}
			if flags.json {
				err = printJSON(command, &pollardv1.FindAccountsResponse{Ids: ids})
			} else {
				table := newTable(command, "ACCOUNT\tREFERENCE")
				for index, id := range ids {
					fmt.Fprintf(table, "%d\t%q\n", id, references[index])
				}
				err = table.Flush()
			}
			if index := slices.Index(ids, 0); index >= 0 {
				return fmt.Errorf("no account has the unique reference %q", references[index])
			}
			return err
		}),
	}
}

func newLoadReferencesCommand(flags *clientFlags) *cobra.Command {
	return &cobra.Command{
		Use: "load-references FILE", Short: "Give existing accounts unique references, from a CSV file such as account-ids.csv", Args: cobra.ExactArgs(1),
		Long: `Give existing accounts unique references, from a CSV file with the columns reference and id.

A ledger that an earlier release imported needs this once with its whole account-ids.csv
before it serves unique references. Repeating the command changes nothing.`,
		RunE: flags.withClient(func(command *cobra.Command, ledger *client.Client, arguments []string) error {
			count, err := loadReferences(command.Context(), ledger, arguments[0])
			if err == nil {
				err = completeReferences(command.Context(), ledger, count)
			}
			if err != nil {
				return fmt.Errorf("load %s: %w", arguments[0], err)
			}
			if flags.json {
				return printJSON(command, map[string]int{"references": count})
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "Loaded %d references.\n", count)
			return err
		}),
	}
}

// completeReferences enables unique references, unless rowCount is too small for the import's whole file. An imported
// reference that is missing would get a second account.
func completeReferences(ctx context.Context, ledger *client.Client, rowCount int) error {
	if _, err := ledger.FindAccounts(ctx, "any"); connect.CodeOf(err) != connect.CodeFailedPrecondition {
		return err
	}
	opening, err := readGenesis(ctx, ledger)
	if err != nil {
		return err
	}
	if expected := genesis.CountAccounts(opening); uint64(rowCount) < expected {
		return fmt.Errorf("the file has %d references, but the import had %d accounts: unique references need the whole account-ids.csv", rowCount, expected)
	}
	_, err = ledger.LoadReferences(ctx, &pollardv1.LoadReferencesRequest{Complete: true})
	return err
}

func loadReferences(parent context.Context, ledger *client.Client, path string) (count int, err error) {
	const referenceColumn, idColumn = 0, 1
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	reader, err := csvinput.NewReader(file, csvinput.Column{Name: "reference", Aliases: []string{"ref"}},
		csvinput.Column{Name: "id", Aliases: []string{"account", "account_id"}, IsNumeric: true})
	if err != nil {
		return 0, err
	}
	group, ctx := errgroup.WithContext(parent)
	group.SetLimit(maxReferenceBatches)
	for hasMore := true; hasMore && err == nil && ctx.Err() == nil; {
		var batch []*pollardv1.AccountReference
		for len(batch) < client.MaxBatchSize && err == nil {
			if hasMore = reader.Next(); !hasMore {
				break
			}
			reference, referenceErr := reader.ParseIdentifier(referenceColumn)
			if reference == "" && referenceErr == nil {
				referenceErr = reader.Errorf(referenceColumn, "is empty")
			}
			id, idErr := reader.ParseUint(idColumn)
			batch, err = append(batch, &pollardv1.AccountReference{Reference: csvoutput.UnescapeFormula(reference), Account: id}), cmp.Or(referenceErr, idErr)
		}
		if count += len(batch); len(batch) > 0 && err == nil {
			group.Go(func() error { return loadReferenceBatch(ctx, ledger, batch) })
		}
	}
	return count, cmp.Or(group.Wait(), err, reader.Err(), context.Cause(parent))
}

func loadReferenceBatch(ctx context.Context, ledger *client.Client, batch []*pollardv1.AccountReference) error {
	ids, err := ledger.LoadReferences(ctx, &pollardv1.LoadReferencesRequest{References: batch})
	for index := 0; index < len(ids) && err == nil; index++ {
		if element := batch[index]; ids[index] != element.GetAccount() {
			err = fmt.Errorf("reference %q names account %d, so it cannot name account %d", element.GetReference(), ids[index], element.GetAccount())
		}
	}
	return err
}
