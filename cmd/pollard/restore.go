package main

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/cluster/datadir"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/tools/restore"
)

func init() {
	command := &cobra.Command{
		Use:   "restore --from LOCATION --data-dir DIRECTORY",
		Short: "Create a new cluster from a backup",
		Long: `Create a cluster that continues the chain of a backup: for 'pollard up', or with --topology for real
machines. It has new certificates, prover keys and tokens, so it accepts no process and no client of the
old cluster.

Two clusters must never spend the same money, so a restore needs either the old cluster's seal, from
'pollard cluster seal', or your assertion with --replaces-generation.` + locationHelp,
		Args: cobra.NoArgs,
	}
	var height, generation, replacedGeneration decimalValue
	local, flags := newUpFlags(nil).local, command.Flags()
	local.BasePort = config.DefaultBasePort
	location := flags.String("from", "", "the `location` of the backup")
	directory := flags.String("data-dir", "", "the `directory` of the new cluster")
	topologyPath := flags.String("topology", "", "YAML `file` of the hosts and zones, as for 'pollard init'")
	flags.Var(&height, "height", "the last height to restore (default: the backup's)")
	isReadOnly := flags.Bool("read-only", false, "make a copy for drills and analytics, which takes no payments and leaves the location alone")
	flags.Var(&replacedGeneration, "replaces-generation", "assert that the cluster of this generation ran last and will never run again; not needed after 'pollard cluster seal'")
	flags.Var(&generation, "generation", "the new cluster's generation; needed only for a write-protected location")
	timeout := defaultCommandTimeout
	flags.Var((*durationValue)(&timeout), "timeout", "how long a request to the location may stall")
	command.MarkFlagsMutuallyExclusive("read-only", "generation")
	command.MarkFlagsMutuallyExclusive("read-only", "replaces-generation")
	flags.Var(newIntegerValue(&local.NodeCount), "nodes", "the number of local nodes (default: one per replica)")
	flags.Var(newIntegerValue(&local.ProverCount), "provers", "the number of local prover processes")
	flags.Var(newIntegerValue(&local.BasePort), "base-port", "the first local port; 0 selects free ports")
	refuseZeroFlags(command, "generation", "nodes", "timeout")
	requireFlagsOrArguments(command, "from", "data-dir")
	for _, name := range []string{"nodes", "provers", "base-port"} {
		command.MarkFlagsMutuallyExclusive("topology", name)
	}
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		options := restore.Options{
			Height: block.Height(height), Generation: block.Generation(generation), IsReadOnly: *isReadOnly,
			Progress: newBlockProgress(command), Warn: func(warning string) { fmt.Fprintln(command.ErrOrStderr(), warning) },
		}
		if flags.Changed("replaces-generation") {
			options.ReplacedGeneration = new(block.Generation(replacedGeneration))
		}
		if local.NodeCount = cmp.Or(local.NodeCount, local.ReplicaCount); *topologyPath == "" {
			options.Topology, err = config.NewLocalTopology(local)
		} else {
			options.Topology, err = config.LoadTopology(*topologyPath)
		}
		if err != nil {
			return err
		}
		if options.Head, err = openBackup(command, *location, timeout); err != nil {
			return err
		}
		if !flags.Changed("height") {
			options.Height = options.Head.Height
		}
		return datadir.RunLocked(*directory, func() error { return restoreCluster(command, *directory, options) })
	}
	rootCommand.AddCommand(command)
}

func restoreCluster(command *cobra.Command, directory string, options restore.Options) error {
	c, err := restore.CreateCluster(command.Context(), directory, options)
	if err != nil {
		return err
	}
	if generations := c.Genesis.GetConfig().GetGenerations(); options.IsReadOnly {
		fmt.Fprintf(command.OutOrStdout(), "Restored height %d as a read-only copy\n", options.Height)
	} else {
		fmt.Fprintf(command.OutOrStdout(), "Restored height %d as generation %d\n", options.Height, generations[len(generations)-1].GetNumber())
	}
	if c.BasePort == 0 {
		return cmp.Or(c.WriteClientConfig(), printDeployment(command, c))
	}
	if !options.IsReadOnly && c.Genesis.GetConfig().GetHistory() == nil {
		fmt.Fprint(command.OutOrStdout(), "\n"+noBackupNotice)
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "\n  pollard up --data-dir %s\n", directory)
	return err
}
