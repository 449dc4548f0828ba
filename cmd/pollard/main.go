// Command pollard runs, operates and queries a Pollard ledger.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/pollard-pay/pollard/internal/platform/version"
)

// rootCommand is the parent of every command. Each command's file registers it in an init function.
// A command's context is cancelled by the first SIGINT or SIGTERM.
var rootCommand = &cobra.Command{
	Use:               "pollard",
	Short:             "A sharded payment ledger with proven blocks and one global order",
	Version:           version.GetRelease(),
	SilenceUsage:      true,
	SilenceErrors:     true,
	PersistentPreRunE: checkZeroFlags,
}

func main() {
	// Data directories and backups hold every payment, so only their owner may read them.
	syscall.Umask(0o077)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// Restoring the default disposition lets a second signal end a slow shutdown.
	context.AfterFunc(ctx, stop)
	rootCommand.SetOut(&escapingWriter{output: os.Stdout})
	rootCommand.SetErr(&escapingWriter{output: os.Stderr})
	rootCommand.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w (see '%s --help')", err, command.CommandPath())
	})
	// cobra would answer a misspelled subcommand with the help text and exit status 0.
	for _, group := range rootCommand.Commands() {
		if !group.Runnable() {
			group.Args, group.RunE = cobra.NoArgs, func(command *cobra.Command, _ []string) error { return command.Help() }
		}
	}
	refuseRepeatedFlags(rootCommand)
	err := rootCommand.ExecuteContext(ctx)
	if err != nil {
		rootCommand.PrintErrln("pollard:", err)
	}
	flushOutputs()
	if err != nil {
		os.Exit(1)
	}
}
