package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/cluster/datadir"
	"github.com/pollard-pay/pollard/internal/cluster/launcher"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// upFlags holds the settings of a local cluster.
type upFlags struct {
	*chainFlags
	directory     string
	local         config.LocalOptions
	proverWorkers int
	pinProvers    bool
}

func newUpFlags(chain *chainFlags) *upFlags {
	return &upFlags{chainFlags: chain, local: config.LocalOptions{ProverCount: launcher.GetDefaultProverCount(), ReplicaCount: config.DefaultReplicaCount}}
}

func init() {
	command := &cobra.Command{
		Use:   "up --data-dir DIRECTORY",
		Short: "Create or reopen a cluster on this machine, and run it",
		Long: `Create a cluster in the data directory or reopen it, and run its processes on loopback until
SIGINT or SIGTERM. When the cluster is ready, the directory has client.json and processes.json.
A process that exits is reported and not restarted.`,
		Example: "  pollard up --data-dir ./ledger --accounts 1000000",
	}
	f, flags := newUpFlags(addChainFlags(command)), command.Flags()
	f.local.BasePort = config.DefaultBasePort
	flags.StringVar(&f.directory, "data-dir", "", "the `directory` of the whole cluster")
	flags.Var(newIntegerValue(&f.local.NodeCount), "nodes", "the number of nodes (default: one per replica)")
	flags.Var(newIntegerValue(&f.local.ReplicaCount), "replicas", "the replicas of each shard: 3 or 5")
	flags.Var(newIntegerValue(&f.local.ProverCount), "provers", "the number of prover processes")
	flags.Var(newIntegerValue(&f.proverWorkers), "prover-workers", "the concurrent proofs of each prover (default: the cores, divided among the provers)")
	flags.BoolVar(&f.pinProvers, "pin-provers", false, "pin each shard to one prover instead of sharing the provers")
	flags.Var(newIntegerValue(&f.local.BasePort), "base-port", "the first port; a cluster uses 2 per process and 1 more per node; 0 selects free ports")
	flags.BoolVar(&f.local.UsesTLS, "tls", false, "serve the API with TLS, as in production")
	refuseZeroFlags(command, "prover-workers", "replicas")
	requireFlagsOrArguments(command, "data-dir")
	command.RunE = func(command *cobra.Command, _ []string) error {
		startTime := time.Now()
		return f.runCluster(func(c *config.Cluster) error {
			var endpoints []string
			for _, node := range c.ListProcesses(wire.RoleNode) {
				endpoints = append(endpoints, node.Endpoint)
			}
			fmt.Fprintf(command.OutOrStdout(), "Ready after %.1f s at %s\n\n  export %s=%s\n  pollard transfer --from 1 --to 2 --amount 250\n\n",
				time.Since(startTime).Seconds(), strings.Join(endpoints, " "), clientConfigVariable, c.GetPath(config.ClientFile))
			<-command.Context().Done()
			return nil
		})
	}
	rootCommand.AddCommand(command)
}

// runCluster starts the cluster, calls use when it is ready, and then stops it.
func (f *upFlags) runCluster(use func(*config.Cluster) error) error {
	queueOutputs()
	if f.proverWorkers > config.MaxWorkers {
		return fmt.Errorf("--prover-workers is %d, expected 1 to %d", f.proverWorkers, config.MaxWorkers)
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	return datadir.RunLocked(f.directory, func() error {
		c, err := f.openOrCreateCluster()
		if err != nil {
			return err
		}
		children, err := launcher.Start(f.command.Context(), c, launcher.Options{
			Executable: executable, ProverWorkers: f.proverWorkers, Output: f.command.OutOrStdout(),
		})
		if err != nil {
			return err
		}
		defer children.Stop()
		return use(c)
	})
}

func (f *upFlags) openOrCreateCluster() (*config.Cluster, error) {
	c, err := config.Open(f.directory)
	if errors.Is(err, config.ErrNoCluster) {
		return f.createLocalCluster()
	}
	if err != nil {
		return nil, err
	}
	config := c.Genesis.GetConfig()
	err = cmp.Or(f.checkCluster(c), checkFlagValues(f.command, c, map[string]any{
		"nodes": len(config.GetNodes()), "replicas": len(config.GetPlacements()[0].GetReplicas()), "provers": len(config.GetProvers()),
		"tls":         c.HasTLSEndpoint(),
		"pin-provers": slices.ContainsFunc(config.GetProvers(), func(prover *wire.ProverConfig) bool { return len(prover.GetShards()) > 0 }),
	}))
	if err == nil && f.command.Flags().Changed("base-port") && (f.local.BasePort != c.BasePort || c.BasePort == 0) {
		err = c.MoveToPorts(f.local.BasePort)
	}
	return c, err
}

func (f *upFlags) createLocalCluster() (*config.Cluster, error) {
	if !f.command.Flags().Changed("nodes") {
		f.local.NodeCount = f.local.ReplicaCount
	}
	if f.pinProvers {
		f.local.PinnedShardCount = min(f.shardCount, block.MaxShardCount)
	}
	topology, err := config.NewLocalTopology(f.local)
	if err != nil {
		return nil, err
	}
	return f.createCluster(f.directory, topology)
}
