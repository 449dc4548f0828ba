package main

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/cluster"
	"github.com/pollard-pay/pollard/internal/datadir"
	"github.com/pollard-pay/pollard/internal/restore"
)

func init() {
	command := &cobra.Command{
		Use:   "restore --from LOCATION --data-dir DIRECTORY",
		Short: "Create a new cluster from a backup",
		Long: `Create a cluster that continues the chain of a backup: for 'pollard up', or with --topology for real
machines. It has new certificates, prover keys and tokens, so it accepts no process and no client of the
old cluster.` + locationHelp,
		Args: cobra.NoArgs,
	}
	var height decimalValue
	local, flags := newUpFlags(nil).local, command.Flags()
	location := flags.String("from", "", "the `location` of the backup")
	directory := flags.String("data-dir", "", "the `directory` of the new cluster")
	topologyPath := flags.String("topology", "", "YAML `file` of the hosts and zones, as for 'pollard init'")
	flags.Var(&height, "height", "the last height to restore (default: the backup's)")
	flags.IntVar(&local.NodeCount, "nodes", 0, "the number of local nodes (default: one per replica)")
	flags.IntVar(&local.ProverCount, "provers", local.ProverCount, "the number of local prover processes")
	flags.IntVar(&local.BasePort, "base-port", cluster.DefaultBasePort, "the first local port; 0 selects free ports")
	requireFlagsOrArguments(command, "from", "data-dir")
	for _, name := range []string{"nodes", "provers", "base-port"} {
		command.MarkFlagsMutuallyExclusive("topology", name)
	}
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		options := restore.Options{Height: block.Height(height), Progress: newBlockProgress(command)}
		if local.NodeCount = cmp.Or(local.NodeCount, local.ReplicaCount); *topologyPath == "" {
			options.Topology, err = cluster.NewLocalTopology(local)
		} else {
			options.Topology, err = cluster.LoadTopology(*topologyPath)
		}
		if err != nil {
			return err
		}
		if options.Backup, err = openBackup(command, *location); err != nil {
			return err
		}
		if !flags.Changed("height") {
			options.Height = options.Backup.Height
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
	fmt.Fprintf(command.OutOrStdout(), "Restored height %d\n", options.Height)
	if c.BasePort == 0 {
		return cmp.Or(c.WriteClientConfig(), printDeployment(command, c))
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "\n  pollard up --data-dir %s\n", directory)
	return err
}
