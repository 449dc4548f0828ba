package main

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
)

func init() {
	command := &cobra.Command{Use: "status", Short: "Show the cluster's state, with one line for each problem", Args: cobra.NoArgs}
	flags := addClientFlags(command)
	listShards := command.Flags().Bool("shards", false, "list every shard")
	command.RunE = flags.withClient(func(command *cobra.Command, ledger *client.Client, _ []string) error {
		status, err := ledger.GetStatus(command.Context())
		if err != nil {
			return err
		}
		if flags.json {
			return printJSON(command, status)
		}
		table := newTable(command, fmt.Sprintf("chain %.16s at height %d, as seen by %s; ordering leader: %s",
			status.ChainId, status.Height, status.Node, cmp.Or(status.OrderingLeader, "none")))
		fmt.Fprintf(table, "%d shards, %d accounts, supply %d, proof time %s\n", len(status.Shards), status.AccountCount,
			status.Supply, time.Duration(status.ProofTimeMicros)*time.Microsecond)
		printProcessStatuses(table, status)
		if *listShards {
			printShardStatuses(table, status.Shards)
		}
		fmt.Fprintf(table, "\n%s\n", cmp.Or(strings.Join(status.Problems, "\n"), "no problems"))
		return table.Flush()
	})
	rootCommand.AddCommand(command)
}

func printProcessStatuses(table io.Writer, status *pollardv1.GetStatusResponse) {
	fmt.Fprintln(table, "\nPROCESS\tZONE\tSTATE")
	printRow := func(name, zone string, reachable bool, state string) {
		if !reachable {
			state = "unreachable"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\n", name, cmp.Or(zone, "-"), state)
	}
	for _, orderer := range status.Orderers {
		state := fmt.Sprintf("%s in term %d at height %d", orderer.Role, orderer.Term, orderer.Height)
		if orderer.WaitingFor != "" {
			state += ", waits for " + orderer.WaitingFor
		}
		printRow(orderer.Name, orderer.Zone, orderer.Reachable, state)
	}
	for _, node := range status.Nodes {
		state := fmt.Sprintf("leads %d of its %d replicas", node.LeaderCount, node.ReplicaCount)
		if node.Draining {
			state += ", draining"
		}
		printRow(node.Name, node.Zone, node.Reachable, state)
	}
	for _, prover := range status.Provers {
		state := fmt.Sprintf("workers: %d", prover.WorkerCount)
		if prover.Revoked {
			state = "revoked"
		}
		printRow(prover.Name, "", prover.Reachable || prover.Revoked, state)
	}
}

func printShardStatuses(table io.Writer, shards []*pollardv1.ShardStatus) {
	fmt.Fprintln(table, "\nSHARD\tLEADER\tEPOCH\tNUMBER\tUNORDERED\tINBOX LAG\tACCOUNTS\tREPLICAS")
	for _, s := range shards {
		var replicas []string
		for _, replica := range s.Replicas {
			replicas = append(replicas, replica.Node+" "+replica.State)
		}
		fmt.Fprintf(table, "%d\t%s\t%d\t%d\t%d\t%d\t%d\t%s\n", s.Shard, cmp.Or(s.Leader, "none"), s.Epoch, s.Number,
			s.UnorderedBlocks, s.InboxLag, s.AccountCount, strings.Join(replicas, ", "))
	}
}
