package main

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
)

func init() {
	command := &cobra.Command{Use: "status", Short: "Show the cluster's state, with one line for each problem; exit with status 1 if there is any", Args: cobra.NoArgs}
	flags := addClientFlags(command)
	listShards := command.Flags().Bool("shards", false, "list every shard")
	command.RunE = flags.withClient(func(command *cobra.Command, ledger *client.Client, _ []string) error {
		status, err := ledger.GetPartialStatus(command.Context())
		if err != nil {
			return err
		}
		if flags.json {
			err = printJSON(command, status)
		} else {
			err = printStatus(command, status, *listShards)
		}
		if err == nil && len(status.Problems) > 0 {
			return fmt.Errorf("the number of problems is %d", len(status.Problems))
		}
		return err
	})
	rootCommand.AddCommand(command)
}

func printStatus(command *cobra.Command, status *pollardv1.GetStatusResponse, listShards bool) error {
	var table *tabwriter.Writer
	if len(status.Shards) == 0 {
		table = newTable(command, fmt.Sprintf("chain %.16s at an unknown height, as seen by %s; ordering leader: none", status.ChainId, status.Node))
	} else {
		table = newTable(command, fmt.Sprintf("chain %.16s at height %d, as seen by %s; ordering leader: %s",
			status.ChainId, status.Height, status.Node, cmp.Or(status.OrderingLeader, "none")))
		fmt.Fprintf(table, "%d shards, %d accounts, supply %d, proof time %s, cluster version %d\n", len(status.Shards), status.AccountCount,
			status.Supply, time.Duration(status.ProofTimeMicros)*time.Microsecond, status.ClusterVersion)
		printHistoryStatus(table, status)
	}
	if expiry := status.CertificateExpiresAt; expiry != nil {
		fmt.Fprintf(table, "first certificate expiry: %s\n", expiry.AsTime().Format(time.RFC3339))
	}
	printProcessStatuses(table, status)
	if listShards {
		printShardStatuses(table, status.Shards)
	}
	fmt.Fprintf(table, "\n%s\n", cmp.Or(strings.Join(status.Problems, "\n"), describeHealthyCluster(status)))
	return table.Flush()
}

// processStatus is what the statuses of all roles have.
type processStatus interface {
	GetName() string
	GetVersion() string
	GetMaxClusterVersion() uint32
}

func printProcessStatuses(table io.Writer, status *pollardv1.GetStatusResponse) {
	fmt.Fprintln(table, "\nPROCESS\tZONE\tSTATE\tVERSION")
	var upgradedCount int
	printRow := func(process processStatus, zone string, reachable bool, state string) {
		if withDisk, hasDisk := process.(interface{ GetDiskHung() bool }); hasDisk && withDisk.GetDiskHung() {
			state = "failed: its disk hangs"
		} else if !reachable {
			state = "unreachable"
		}
		if process.GetMaxClusterVersion() > status.ClusterVersion {
			upgradedCount++
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", process.GetName(), cmp.Or(zone, "-"), state, cmp.Or(process.GetVersion(), "-"))
	}
	for _, orderer := range status.Orderers {
		printRow(orderer, orderer.Zone, orderer.Reachable, fmt.Sprintf("%s in term %d at height %d", orderer.Role, orderer.Term, orderer.Height))
	}
	for _, node := range status.Nodes {
		state := fmt.Sprintf("leads %s of its %d replicas", formatKnownCount(node.LeaderCount, len(status.Shards) > 0), node.ReplicaCount)
		if node.Draining {
			state += ", draining"
		}
		printRow(node, node.Zone, node.Reachable, state)
	}
	for _, prover := range status.Provers {
		state := "workers: " + formatKnownCount(prover.WorkerCount, prover.WorkerCount > 0)
		if prover.Revoked {
			state = "revoked"
		} else if prover.Stopped {
			state = "stopped"
		}
		printRow(prover, "", prover.Reachable || prover.Revoked || prover.Stopped, state)
	}
	if upgradedCount > 0 {
		fmt.Fprintf(table, "\nprocesses that understand a newer cluster version: %d; once all do, run 'pollard cluster finish-upgrade'\n", upgradedCount)
	}
}

func printShardStatuses(table io.Writer, shards []*pollardv1.ShardStatus) {
	fmt.Fprintln(table, "\nSHARD\tLEADER\tEPOCH\tNUMBER\tUNORDERED\tINBOX LAG\tACCOUNTS\tREPLICAS")
	for _, s := range shards {
		var replicas []string
		hasLeaderReport := false // Only the leader knows its backlog.
		for _, replica := range s.Replicas {
			replicas = append(replicas, replica.Node+" "+replica.State)
			hasLeaderReport = hasLeaderReport || replica.Node == s.Leader && replica.State != "unreachable"
		}
		fmt.Fprintf(table, "%d\t%s\t%d\t%d\t%s\t%d\t%d\t%s\n", s.Shard, cmp.Or(s.Leader, "none"), s.Epoch, s.Number,
			formatKnownCount(s.UnorderedBlocks, hasLeaderReport), s.InboxLag, s.AccountCount, strings.Join(replicas, ", "))
	}
}

func formatKnownCount(count uint32, isKnown bool) string {
	if !isKnown {
		return "unknown"
	}
	return fmt.Sprint(count)
}
