package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/cluster/datadir"
	"github.com/pollard-pay/pollard/internal/history/liveness"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/tools/restore"
	"github.com/pollard-pay/pollard/internal/tools/survivors"
)

func init() {
	command := &cobra.Command{
		Use:   "restore [--from LOCATION] [--from-data-dir DIRECTORY]... --data-dir DIRECTORY",
		Short: "Create a new cluster from a backup and from surviving disks",
		Long: `Create a cluster that continues the chain of a backup: for 'pollard up', or with --topology for real
machines. It has new certificates, prover keys and tokens, so it accepts no process and no client of the
old cluster.

A backup lacks the last blocks. Stop every node and orderer whose disk survives, and pass its data
directory with --from-data-dir. The restore refuses to lose a block that is or may be final, unless
you pass --discard-above. From a copy or from disks, it also checks the old cluster's history location.

Two clusters must never spend the same money, so a restore needs your assertion with
--replaces-generation. Only a restore from the history location of a cluster that 'pollard cluster seal'
has ended needs none: one from a 'pollard backup', a copy or disks does, even after a seal.` + locationHelp,
		Args: cobra.NoArgs,
	}
	var height, discardHeight, generation, replacedGeneration decimalValue
	local, flags := newUpFlags(nil).local, command.Flags()
	local.BasePort = config.DefaultBasePort
	source := flags.String("from", "", "the `location` of the backup")
	sourcePaths := flags.StringArray("from-data-dir", nil, "the data `directory` of a stopped node or orderer, or the directory of a stopped local cluster; repeatable")
	configDirectory := flags.String("from-config-dir", "", "the old cluster's `directory` or a node's config directory, if no other source has the genesis")
	directory := flags.String("data-dir", "", "the `directory` of the new cluster")
	topologyPath := flags.String("topology", "", "YAML `file` of the hosts and zones, as for 'pollard init'")
	flags.Var(&height, "height", "the last height to restore (default: the newest)")
	flags.Var(&discardHeight, "discard-above", "accept the loss of the final blocks above this height, and list their operations in "+restore.UnrestoredFile)
	command.MarkFlagsMutuallyExclusive("height", "discard-above")
	command.MarkFlagsMutuallyExclusive("from", "from-config-dir")
	isReadOnly := flags.Bool("read-only", false, "make a copy for drills and analytics, which takes no payments and leaves the location alone")
	flags.Var(&replacedGeneration, "replaces-generation", "assert that the cluster of this generation ran last and will never run again; not needed from the history location after 'pollard cluster seal'")
	flags.Var(&generation, "generation", "the new cluster's generation; needed only for a write-protected location")
	waivesLocationCheck := flags.Bool("waive-location-check", false, "restore from a copy or from disks although the old cluster's history location is empty or inaccessible")
	discardsLostHistory := flags.Bool("discard-lost-history", false, "start from a snapshot that has lost the IDs of lost blocks; the shard then refuses random IDs and unique references")
	timeout := defaultCommandTimeout
	flags.Var((*durationValue)(&timeout), "timeout", "how long a request to the location may stall")
	command.MarkFlagsMutuallyExclusive("read-only", "generation")
	command.MarkFlagsMutuallyExclusive("read-only", "replaces-generation")
	flags.Var(newIntegerValue(&local.NodeCount), "nodes", "the number of local nodes (default: one per replica)")
	flags.Var(newIntegerValue(&local.ProverCount), "provers", "the number of local prover processes")
	flags.Var(newIntegerValue(&local.BasePort), "base-port", "the first local port; 0 selects free ports")
	flags.BoolVar(&local.UsesTLS, "tls", false, "serve the local cluster's API with TLS (default: as the old cluster did)")
	refuseZeroFlags(command, "generation", "nodes", "timeout")
	command.Args = func(command *cobra.Command, arguments []string) error {
		if flags.Changed("from-data-dir") {
			return setRequiredFlags(command, arguments, "data-dir")
		}
		return setRequiredFlags(command, arguments, "from", "data-dir")
	}
	for _, name := range []string{"nodes", "provers", "base-port", "tls"} {
		command.MarkFlagsMutuallyExclusive("topology", name)
	}
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		options := restore.Options{
			ConfigDirectory: *configDirectory, Generation: block.Generation(generation), IsReadOnly: *isReadOnly,
			WaiveLocationCheck: *waivesLocationCheck, DiscardLostHistory: *discardsLostHistory,
			Progress: newBlockProgress(command), Warn: func(warning string) { fmt.Fprintln(command.ErrOrStderr(), warning) },
			OpenLocation: func(name string) (objectstore.Store, error) { return openObjects(command, name, timeout) },
		}
		switch {
		case flags.Changed("height"):
			options.HeightRule, options.Height = restore.ExactHeight, block.Height(height)
		case flags.Changed("discard-above"):
			options.HeightRule, options.Height = restore.DiscardAboveHeight, block.Height(discardHeight)
		default:
			options.HeightRule = restore.NewestHeight
		}
		if flags.Changed("replaces-generation") {
			options.ReplacedGeneration = new(block.Generation(replacedGeneration))
		}
		if options.Directories, err = prepareDirectories(*directory, *sourcePaths, options.Warn); err != nil {
			return err
		}
		defer options.Directories.Close()
		if flags.Changed("from") {
			objects, err := options.OpenLocation(*source)
			if err != nil {
				return err
			}
			if options.Head, err = location.OpenForRestore(command.Context(), objects); err != nil {
				return err
			}
		}
		local.NodeCount = cmp.Or(local.NodeCount, local.ReplicaCount)
		if !flags.Changed("tls") {
			local.UsesTLS = hasTLSEndpoint(command.Context(), options)
		}
		if *topologyPath == "" {
			options.Topology, err = config.NewLocalTopology(local)
		} else {
			options.Topology, err = config.LoadTopology(*topologyPath)
		}
		if err != nil {
			return err
		}
		return datadir.RunLocked(*directory, func() error { return restoreCluster(command, *directory, options) })
	}
	rootCommand.AddCommand(command)
}

// prepareDirectories opens the sources. It also marks directory as that of an unfinished restore, unless that could change a source.
func prepareDirectories(directory string, sourcePaths []string, warn func(string)) (*survivors.Directories, error) {
	sources, err := survivors.Open(sourcePaths, warn)
	if err != nil {
		if survivors.CheckOutsidePaths(directory, sourcePaths) == nil {
			err = errors.Join(err, config.MarkUnfinishedRestore(directory))
		}
		return nil, err
	}
	if err = sources.CheckOutside(directory); err == nil {
		err = config.MarkUnfinishedRestore(directory)
	}
	if err != nil {
		sources.Close()
		return nil, err
	}
	return sources, nil
}

// hasTLSEndpoint reports whether a source records an API address with TLS.
func hasTLSEndpoint(ctx context.Context, options restore.Options) bool {
	endpoints := liveness.ListEndpoints(options.Directories.Config)
	if options.Head != nil {
		endpoints = append(endpoints, options.Head.Endpoints...)
		// A backup by command has them only in the chain's configuration.
		if recent, err := options.Head.ReadChainState(ctx, options.Head.ChainState); err == nil {
			endpoints = append(endpoints, liveness.ListEndpoints(recent.Config)...)
		}
	}
	return slices.ContainsFunc(endpoints, func(endpoint string) bool { return strings.HasPrefix(endpoint, "https://") })
}

func restoreCluster(command *cobra.Command, directory string, options restore.Options) error {
	c, err := restore.CreateCluster(command.Context(), directory, options)
	if err != nil {
		return err
	}
	config.ClearUnfinishedRestore(directory)
	generations := c.Genesis.GetConfig().GetGenerations()
	if started := generations[len(generations)-1]; options.IsReadOnly {
		fmt.Fprintf(command.OutOrStdout(), "Restored height %d as a read-only copy\n", started.GetParentHeight())
	} else {
		fmt.Fprintf(command.OutOrStdout(), "Restored height %d as generation %d\n", started.GetParentHeight(), started.GetNumber())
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
