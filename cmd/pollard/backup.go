package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/tools/backup"
)

const locationHelp = `

A location is a directory or s3://BUCKET/PREFIX. S3 takes AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY,
and optionally AWS_SESSION_TOKEN, AWS_REGION and AWS_ENDPOINT_URL_S3 or AWS_ENDPOINT_URL, from the environment.
For credentials that are refreshed, set one of these instead of the key. The first that is set applies:
  AWS_WEB_IDENTITY_TOKEN_FILE, with AWS_ROLE_ARN and optionally AWS_ENDPOINT_URL_STS
  AWS_SHARED_CREDENTIALS_FILE or AWS_PROFILE
  AWS_CONTAINER_CREDENTIALS_FULL_URI or AWS_CONTAINER_CREDENTIALS_RELATIVE_URI`

func init() {
	command := &cobra.Command{
		Use:   "backup --to LOCATION",
		Short: "Back up a running cluster",
		Long: `Copy all shards and the chain, at the current height, while the cluster runs. Only the blocks that
the location lacks are copied.` + locationHelp,
		Args: cobra.NoArgs,
	}
	flags := addClientFlags(command)
	target := command.Flags().String("to", "", "the `location` of the backup")
	shouldRepair := command.Flags().Bool("repair", false, "first read back the whole location, replace what is damaged or missing, and record the blocks that are lost")
	isOffline := command.Flags().Bool("without-cluster", false, "with --repair or --verify, use only the location, as after the cluster is lost")
	shouldVerify := command.Flags().Bool("verify", false, "afterwards, read back and verify the whole backup, including earlier runs")
	requireFlagsOrArguments(command, "to")
	runWithCluster := flags.withClient(func(command *cobra.Command, ledger *client.Client, _ []string) error {
		options, err := newBackupOptions(command, ledger, *target, flags.timeout)
		if err != nil {
			return err
		}
		result, repaired, err := backup.Update(command.Context(), options, backup.UpdateSteps{ShouldRepair: *shouldRepair, ShouldVerify: *shouldVerify})
		printRepair(command, repaired)
		if err = errors.Join(err, describeNewLoss(repaired)); err != nil {
			return err
		}
		if lacksReferences, err := result.LacksReferences(command.Context()); err != nil {
			return err
		} else if lacksReferences {
			if isLoaded, err := result.CheckReferencesLoaded(command.Context(), ledger); err != nil {
				return err
			} else if !isLoaded {
				fmt.Fprintln(command.ErrOrStderr(), "The backup lacks the table of imported references, because no node that answered has it. "+
					"If another node has balances/references, repeat the command with that node. Otherwise run 'pollard account load-references' once.")
			}
		}
		return printBackup(command, result, flags.json)
	})
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if !*isOffline {
			return runWithCluster(command, arguments)
		}
		if !*shouldRepair && !*shouldVerify {
			return errors.New("--without-cluster needs --repair or --verify, since only a cluster has blocks to copy")
		}
		head, err := checkWithoutCluster(command, *target, flags.timeout, *shouldRepair, *shouldVerify)
		if err != nil {
			return err
		}
		return printBackup(command, &backup.Result{Head: head}, flags.json)
	}
	rootCommand.AddCommand(command)
}

func printBackup(command *cobra.Command, result *backup.Result, isJSON bool) error {
	if isJSON {
		fields := map[string]any{"height": result.Height, "chain_hash": result.ChainHash, "new_block_count": result.NewBlockCount, "written_bytes": result.WrittenBytes}
		if len(result.LostRanges) > 0 {
			fields["lost_ranges"] = result.ListLostRanges()
		}
		return printJSON(command, fields)
	}
	_, err := fmt.Fprintf(command.OutOrStdout(), "%s holds height %d with chain hash %s\nCopied %d new blocks, %.1f MB in all\n",
		result.Objects(), result.Height, result.ChainHash, result.NewBlockCount, float64(result.WrittenBytes)/1e6)
	if err == nil && len(result.LostRanges) > 0 {
		_, err = fmt.Fprintf(command.OutOrStdout(), "The blocks of %s are lost\n", formatLostRanges(result.ListLostRanges()))
	}
	return err
}

// newBlockProgress returns a function that prints at most one line a second.
func newBlockProgress(command *cobra.Command) backup.ProgressFunc {
	limiter := rate.NewLimiter(rate.Every(time.Second), 1)
	limiter.Allow()
	return func(action string, height, lastHeight block.Height) {
		if limiter.Allow() {
			fmt.Fprintf(command.ErrOrStderr(), "%s %d of %d blocks\n", action, height, lastHeight)
		}
	}
}

func openObjects(command *cobra.Command, target string, timeout time.Duration) (objectstore.Store, error) {
	return objectstore.OpenWithRetries(target, timeout, func(warning string) { fmt.Fprintln(command.ErrOrStderr(), warning) })
}

// checkBucket is location.CheckConditionalWrites for a bucket. A directory cannot ignore the condition, and a write would
// create it for this user instead of the nodes'.
func checkBucket(command *cobra.Command, objects objectstore.Store) error {
	if filepath.IsAbs(objects.String()) {
		return nil
	}
	return location.CheckConditionalWrites(command.Context(), objects)
}

func newBackupOptions(command *cobra.Command, ledger *client.Client, target string, timeout time.Duration) (backup.Options, error) {
	objects, err := openObjects(command, target, timeout)
	if err != nil {
		return backup.Options{}, err
	}
	// Other errors are left to the backup, which writes nothing to the cluster's own location.
	if err := checkBucket(command, objects); errors.Is(err, location.ErrUnconditionalWrites) {
		return backup.Options{}, err
	}
	return backup.Options{Cluster: ledger, Objects: objects, Progress: newBlockProgress(command), Timeout: timeout}, nil
}

func openBackup(command *cobra.Command, source string, timeout time.Duration) (*location.Head, error) {
	objects, err := openObjects(command, source, timeout)
	if err != nil {
		return nil, err
	}
	return location.Open(command.Context(), objects)
}
