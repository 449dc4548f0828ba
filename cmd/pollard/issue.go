package main

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/pollard-pay/pollard/internal/cluster"
	"github.com/pollard-pay/pollard/internal/wire"
)

const issueInstructions = `Copy %s to %s, and start it there with an empty data directory:

  pollard %s --config CONFIG_DIRECTORY --data-dir DATA_DIRECTORY

Then put it on the chain:

  pollard cluster %s --config %q
`

func init() {
	command := &cobra.Command{
		Use:   "issue NAME --topology FILE --cluster-dir DIRECTORY",
		Short: "Write the config and certificate of a process that joins a running cluster",
		Long:  "Add the process to the topology file, or change its host there, and then run this command.\nIt does not change the running cluster, and prints the command that does.",
	}
	name := command.Flags().String("name", "", "the process, such as node-4")
	topologyPath := command.Flags().String("topology", "", "the updated YAML `file` of the hosts and zones")
	directory := command.Flags().String("cluster-dir", "", "the `directory` from 'pollard init'")
	replace := command.Flags().Bool("replace", false, "overwrite the config directory of an orderer or node that moves to another host")
	requireFlagsOrArguments(command, "name", "topology", "cluster-dir")
	command.RunE = func(command *cobra.Command, _ []string) error {
		topology, err := cluster.LoadTopology(*topologyPath)
		if err != nil {
			return err
		}
		c, err := cluster.Open(*directory)
		if err != nil {
			return err
		}
		members, exists := topology.ListMembers(), c.FindProcess(*name) != nil
		index := slices.IndexFunc(members, func(member *cluster.Member) bool { return member.Name == *name })
		switch {
		case index < 0:
			return fmt.Errorf("%s has no process named %q", *topologyPath, *name)
		case exists && members[index].Role == wire.RoleProver:
			return fmt.Errorf("%s already has a key: add a prover under a new name, and revoke this one", *name)
		case exists && !*replace:
			return fmt.Errorf("%s already has a config directory: use --replace to overwrite it", *name)
		}
		process, err := c.IssueProcess(members[index], topology.Orderers)
		if err != nil {
			return err
		}
		registration := "add"
		if exists || process.Role == wire.RoleOrderer {
			registration = "replace " + process.Name
		}
		fmt.Fprintf(command.OutOrStdout(), issueInstructions, process.Directory, process.Host, process.Role, registration, process.Directory)
		return nil
	}
	rootCommand.AddCommand(command)
}
