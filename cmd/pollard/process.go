package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/cluster/daemon"
	"github.com/pollard-pay/pollard/internal/cluster/launcher"
	"github.com/pollard-pay/pollard/internal/platform/syntax"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func init() {
	if len(os.Args) > 1 && (os.Args[1] == string(wire.RoleNode) || os.Args[1] == string(wire.RoleOrderer)) {
		daemon.RestartWithTimerSlack()
	}
	rootCommand.AddCommand(
		newProcessCommand(wire.RoleOrderer, "Run one orderer, which checks proofs and orders blocks"),
		newProcessCommand(wire.RoleNode, "Run one node, which hosts shards and serves the API"),
		newProcessCommand(wire.RoleProver, "Run one prover, which re-executes blocks and proves them"),
	)
}

func newProcessCommand(role wire.Role, summary string) *cobra.Command {
	command := &cobra.Command{
		Use: string(role), Short: summary, Args: cobra.NoArgs,
		Long: summary + ".\n\nSIGTERM stops the process after it has handed over what it leads. SIGINT stops it at once, which is also safe.",
	}
	configDirectory := command.Flags().String("config", "", "the process's config `directory` from 'pollard init'")
	dataDirectory := command.Flags().String("data-dir", "", "the process's data `directory`; a prover needs none")
	logLevel := command.Flags().String("log-level", cmp.Or(os.Getenv("POLLARD_LOG_LEVEL"), "info"), "debug, info, warn or error; also $POLLARD_LOG_LEVEL")
	var workerCount int
	var firstCore uint16
	var grpcListen, balancesLocation string
	if role == wire.RoleNode {
		// It is off by default, since callers need a route to a second port. The Go SDK then makes single unary payments with
		// grpc-go, which halves their CPU time in the client, not in the node: see journal/one-rpc-stack.md.
		command.Flags().StringVar(&grpcListen, "grpc-listen", os.Getenv(launcher.GRPCListenVariable),
			"also serve the API on this `address`, which the Go SDK uses for single gRPC calls; also $"+launcher.GRPCListenVariable)
		command.Flags().StringVar(&balancesLocation, "balances-from", "",
			"copy imported opening balances from this history `location` to the data directory, once, instead of reading them from --config")
	}
	if role == wire.RoleProver {
		command.Flags().Var(newIntegerValue(&workerCount), "workers", "concurrent proofs (default: as in the config, or one per core)")
		command.Flags().Var(newIntegerValue(&firstCore), "first-core", "bind busy workers to consecutive cores from this `index` (default: 0 with one worker per core, else no binding)")
		refuseZeroFlags(command, "workers")
		requireFlagsOrArguments(command, "config")
	} else {
		requireFlagsOrArguments(command, "config", "data-dir")
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		if _, _, ok := syntax.ParseAddress(grpcListen); grpcListen != "" && !ok {
			return fmt.Errorf("--grpc-listen %q is not HOST:PORT or :PORT", grpcListen)
		}
		ctx, logOutput := newStopContext(command.Context()), queueOutputs()
		process, err := loadProcess(*configDirectory, role)
		if err != nil {
			return err
		}
		process.Workers = cmp.Or(workerCount, process.Workers)
		var level slog.Level
		if err := cmp.Or(process.Resolve(), level.UnmarshalText([]byte(*logLevel))); err != nil {
			return err
		}
		logger := installLogger(logOutput, level)
		logger.Info("starting", "name", process.Name, "version", version.GetRelease())
		options := daemon.Options{
			Process: process, DataDirectory: *dataDirectory, GRPCListen: grpcListen, BalancesLocation: balancesLocation,
			Logger: logger, CountLostLogLines: logOutput.CountLostLines,
		}
		if command.Flags().Changed("first-core") {
			options.FirstCore = new(int(firstCore))
		}
		return daemon.Run(ctx, options)
	}
	return command
}

func loadProcess(configDirectory string, role wire.Role) (*config.Process, error) {
	process, err := config.LoadProcess(configDirectory)
	if err == nil && process.Role != role {
		return nil, fmt.Errorf("--config %s belongs to %s, whose role is %s, expected %s", configDirectory, process.Name, process.Role, role)
	}
	return process, err
}

// newStopContext returns a context that ends with parent, with the cause daemon.ErrHandOver after SIGTERM.
func newStopContext(parent context.Context) context.Context {
	terminations := make(chan os.Signal, 1)
	signal.Notify(terminations, syscall.SIGTERM)
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(parent))
	context.AfterFunc(parent, func() {
		// Stop waits for a signal that is being delivered.
		signal.Stop(terminations)
		if len(terminations) > 0 {
			cancel(daemon.ErrHandOver)
		}
		cancel(context.Cause(parent))
	})
	return ctx
}
