package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const issueInstructions = `Copy %s to %s, and start it there with an empty data directory:

  pollard %s --config CONFIG_DIRECTORY --data-dir DATA_DIRECTORY

Then put it on the chain:

  pollard cluster %s --config %q
`

func init() {
	command := &cobra.Command{
		Use:   "issue NAME --cluster-dir DIRECTORY [--topology FILE]",
		Short: "Write the config and certificate of a process that joins a running cluster",
		Long:  "Add the process to the topology file, or change its host there, and then run this command.\nIt does not change the running cluster, and prints the command that does.",
	}
	name := command.Flags().String("name", "", "the process, such as node-4")
	topologyPath := command.Flags().String("topology", "", "the updated YAML `file` of the hosts and zones; a local cluster has none, and the process gets free ports")
	directory := command.Flags().String("cluster-dir", "", "the `directory` from 'pollard init' or 'pollard up'")
	replace := command.Flags().Bool("replace", false, "overwrite the config directory of an orderer or node; 'pollard cluster replace' then revokes its earlier certificates")
	requireFlagsOrArguments(command, "name", "cluster-dir")
	command.RunE = func(command *cobra.Command, _ []string) error {
		c, err := config.Open(*directory)
		if err != nil {
			return err
		}
		member, orderers, err := findNewMember(c, *topologyPath, *name)
		exists := c.FindProcess(*name) != nil
		switch {
		case err != nil:
			return err
		case exists && member.Role == wire.RoleProver:
			return fmt.Errorf("%s already has a key: add a prover under a new name, and revoke this one", *name)
		case exists && !*replace:
			return fmt.Errorf("%s already has a config directory: use --replace to overwrite it", *name)
		}
		process, err := c.IssueProcess(member, orderers)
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

// findNewMember returns the settings of the named process, and the orderers that it first connects to.
func findNewMember(c *config.Cluster, topologyPath, name string) (*config.Member, []*config.Member, error) {
	if topologyPath == "" {
		prefix, _, _ := strings.Cut(name, "-")
		switch role := wire.Role(prefix); {
		case c.BasePort == 0:
			return nil, nil, fmt.Errorf("--topology is required, because %s was created from a topology file", c.Directory)
		case role != wire.RoleOrderer && role != wire.RoleNode && role != wire.RoleProver:
			return nil, nil, fmt.Errorf("the name is %q, expected a role and a number, such as node-4", name)
		default:
			return c.NewLocalMember(role, name)
		}
	}
	topology, err := config.LoadTopology(topologyPath)
	if err != nil {
		return nil, nil, err
	}
	members := topology.ListMembers()
	index := slices.IndexFunc(members, func(member *config.Member) bool { return member.Name == name })
	if index < 0 {
		return nil, nil, fmt.Errorf("%s has no process named %q", topologyPath, name)
	}
	return members[index], topology.Orderers, nil
}
