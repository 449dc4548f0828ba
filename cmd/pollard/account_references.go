package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/tools/referenceload"
)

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
	var assumesNormalized bool
	command := &cobra.Command{
		Use: "load-references [FILE]", Short: "Give existing accounts unique references, from a CSV file such as account-ids.csv", Args: cobra.MaximumNArgs(1),
		Long: `Give existing accounts unique references, from a CSV file with the columns reference and id.
The command checks the whole file first, and loads nothing if a row is invalid or its reference
names another account. Repeating the command changes nothing.

A ledger from before cluster version 4 needs this once, so that every Unicode form finds its references:
with its whole account-ids.csv if it began with an import, and otherwise without FILE.`,
		RunE: flags.withClient(func(command *cobra.Command, ledger *client.Client, arguments []string) error {
			loader, err := newReferenceLoader(command, ledger, flags.timeout)
			if err != nil {
				return err
			}
			count, result := 0, "No FILE was given. Every Unicode form finds the unique references in the blocks from before cluster version 4."
			switch {
			case assumesNormalized && len(arguments) > 0:
				return errors.New("--assume-normalized takes no FILE: load the file with a command of its own")
			case assumesNormalized:
				result = "A reference from before cluster version 4 that is neither NFC nor NFD is found only by its own bytes until you load it."
				err = loader.FinishUpgrade(command.Context())
			case len(arguments) == 0:
				err = loader.Upgrade(command.Context())
			default:
				count, err = loadReferenceFile(command.Context(), loader, arguments[0])
				result = fmt.Sprintf("Loaded %d references.", count)
			}
			if err != nil {
				return err
			}
			if flags.json {
				return printJSON(command, map[string]int{"references": count})
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), result)
			return err
		}),
	}
	command.Flags().BoolVar(&assumesNormalized, "assume-normalized", false,
		"waive that load: state that every reference from before cluster version 4 is in NFC or NFD, as ASCII text is")
	return command
}

func newReferenceLoader(command *cobra.Command, ledger *client.Client, timeout time.Duration) (*referenceload.Loader, error) {
	opening, err := readGenesis(command.Context(), ledger)
	return &referenceload.Loader{Cluster: ledger, Genesis: opening, Progress: command.ErrOrStderr(), Timeout: timeout}, err
}

func loadReferenceFile(ctx context.Context, loader *referenceload.Loader, path string) (int, error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	count, err := loader.Load(ctx, file)
	if err != nil {
		return 0, fmt.Errorf("load %s: %w", path, err)
	}
	return count, nil
}
