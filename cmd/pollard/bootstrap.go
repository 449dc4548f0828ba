package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/pollard-pay/pollard/internal/cluster/firstdata"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func init() {
	command := &cobra.Command{
		Use:   "bootstrap --config DIRECTORY --data-dir DIRECTORY",
		Short: "Give an orderer from 'pollard init --data-in-location' its first data, once",
		Long: "The history location grants each orderer its first data once, and never after the ledger has started.\n" +
			"Later runs change nothing and succeed, so this command can precede every start of the orderer.",
	}
	configDirectory := command.Flags().String("config", "", "the orderer's config `directory`")
	dataDirectory := command.Flags().String("data-dir", "", "the orderer's data `directory`")
	requireFlagsOrArguments(command, "config", "data-dir")
	command.RunE = func(command *cobra.Command, _ []string) error {
		process, err := loadProcess(*configDirectory, wire.RoleOrderer)
		if err != nil {
			return err
		}
		const hint = "bootstrap needs the history location that 'pollard init --data-in-location' has written"
		objects, err := objectstore.Open(process.Genesis.GetConfig().GetHistory().GetLocation(), defaultCommandTimeout)
		if err != nil {
			return fmt.Errorf("%s: %w", hint, err)
		}
		isCreated, err := firstdata.BootstrapOrderer(command.Context(), process, *dataDirectory, objects)
		if err != nil {
			return err
		}
		if isCreated {
			fmt.Fprintf(command.OutOrStdout(), "Created the first data of %s\n", process.Name)
		} else {
			fmt.Fprintf(command.OutOrStdout(), "%s gets no first data: it keeps its data, or copies the chain from its peers\n", process.Name)
		}
		return nil
	}
	rootCommand.AddCommand(command)
}
