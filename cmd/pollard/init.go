package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/cluster/datadir"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
)

const topologyExample = `  pollard init --topology topology.yaml --cluster-dir ./cluster --genesis accounts.csv

  # topology.yaml
  orderers:
    - {host: orderer1.example.com, zone: a}
    - {host: orderer2.example.com, zone: b}
    - {host: orderer3.example.com, zone: c}
    - {host: orderer4.example.com, zone: a}
    - {host: orderer5.example.com, zone: b}
  nodes:
    - {host: node1.example.com, zone: a}
    - {host: node2.example.com, zone: b}
    - {host: node3.example.com, zone: c}
  provers:
    - {host: prover1.example.com}
    - {host: prover2.example.com}`

const initInstructions = `
For each process, copy config/NAME to its host, and data/NAME, if it exists, as its data directory.
Then run there:

  pollard ROLE --config CONFIG_DIRECTORY --data-dir DATA_DIRECTORY
`

const dataInLocationInstructions = `
The first data is in the history location. Each process needs config/NAME, without balances/, and an empty data directory.
Run 'pollard bootstrap' before each orderer and give each node --balances-from, as the Helm chart does.
`

const secretsNotice = "\nclient.json has the endpoints and the admin token. Keep authority/ secret, and off the hosts.\n"

func init() {
	command := &cobra.Command{
		Use:     "init --topology FILE --cluster-dir DIRECTORY",
		Short:   "Generate the config, genesis and certificates of a cluster on real machines",
		Example: topologyExample,
	}
	chain := addChainFlags(command)
	topologyPath := command.Flags().String("topology", "", "YAML `file` of the hosts and zones")
	directory := command.Flags().String("cluster-dir", "", "the `directory` to create")
	command.Flags().BoolVar(&chain.isDataInLocation, "data-in-location", false,
		"write the first data and the opening balances to --history-location, as Kubernetes needs, instead of data/")
	requireFlagsOrArguments(command, "topology", "cluster-dir")
	command.RunE = func(command *cobra.Command, _ []string) error {
		topology, err := config.LoadTopology(*topologyPath)
		if err != nil {
			return err
		}
		return datadir.RunLocked(*directory, func() error {
			c, err := chain.createCluster(*directory, topology)
			if err != nil {
				return err
			}
			if err := c.WriteClientConfig(); err != nil {
				return err
			}
			if chain.isDataInLocation {
				return printProcesses(command, c, dataInLocationInstructions)
			}
			return printDeployment(command, c)
		})
	}
	rootCommand.AddCommand(command)
}

// printDeployment lists a new cluster's processes and says how to start them.
func printDeployment(command *cobra.Command, c *config.Cluster) error {
	return printProcesses(command, c, initInstructions)
}

func printProcesses(command *cobra.Command, c *config.Cluster, instructions string) error {
	fmt.Fprintf(command.OutOrStdout(), "%s holds chain %s\n\n", c.Directory, chain.ComputeChainID(c.Genesis))
	table := newTable(command, "NAME\tROLE\tZONE\tADDRESS\tENDPOINT")
	for _, process := range c.Processes {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", process.Name, process.Role, process.Zone, process.Advertise, process.Endpoint)
	}
	fmt.Fprint(table, instructions, secretsNotice)
	if c.Genesis.GetConfig().GetHistory() == nil {
		fmt.Fprint(table, "\n"+noBackupNotice)
	}
	return table.Flush()
}
