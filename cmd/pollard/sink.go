package main

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/tools/sink"
	"github.com/pollard-pay/pollard/internal/tools/sink/kafka"
	"github.com/pollard-pay/pollard/internal/tools/sink/postgres"
)

func init() {
	group := &cobra.Command{Use: "sink", Short: "Copy the feed to PostgreSQL or Kafka, each event once"}
	group.AddCommand(newPostgresSinkCommand(), newKafkaSinkCommand())
	rootCommand.AddCommand(group)
}

func newPostgresSinkCommand() *cobra.Command {
	var url string
	command := newSinkCommand("postgres", "Copy the feed to the table pollard_events", func() (sink.Destination, error) { return postgres.New(url) })
	command.Flags().StringVar(&url, "url", "", "the database's `URL`, as psql takes it; $PGPASSWORD or ~/.pgpass keeps the password out of the process list")
	cobra.CheckErr(command.MarkFlagRequired("url"))
	return command
}

func newKafkaSinkCommand() *cobra.Command {
	var config kafka.Config
	command := newSinkCommand("kafka", "Copy the feed to a topic, with one record for each account of each event", func() (sink.Destination, error) {
		config.Password = os.Getenv(kafka.PasswordVariable)
		return kafka.New(config)
	})
	flags := command.Flags()
	flags.StringSliceVar(&config.Brokers, "brokers", nil, "comma-separated `addresses` of brokers")
	flags.StringVar(&config.Topic, "topic", "", "the `topic` of the events; the checkpoint's is that name with "+kafka.CheckpointSuffix)
	flags.BoolVar(&config.UseTLS, "tls", false, "connect with TLS, which the other --tls flags imply")
	flags.StringVar(&config.AuthorityFile, "tls-ca", "", "PEM `file` of the brokers' authorities (default: the system's)")
	flags.StringVar(&config.CertificateFile, "tls-cert", "", "PEM `file` of the client certificate")
	flags.StringVar(&config.KeyFile, "tls-key", "", "PEM `file` of the client certificate's key")
	flags.StringVar(&config.SASLMechanism, "sasl-mechanism", "", "plain, scram-sha-256 or scram-sha-512")
	flags.StringVar(&config.User, "sasl-user", "", "the SASL `user`, whose password is $"+kafka.PasswordVariable)
	command.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	command.MarkFlagsRequiredTogether("sasl-mechanism", "sasl-user")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("brokers"), command.MarkFlagRequired("topic")))
	return command
}

func newSinkCommand(name, summary string, newDestination func() (sink.Destination, error)) *cobra.Command {
	command := &cobra.Command{
		Use: name, Short: summary,
		Long: summary + `, until interrupted.

The sink resumes from the checkpoint in its destination. It retries its start for --timeout, and every later failure without limit.
It exits 1 if a newer sink takes over, if the ledger has lost heights or refuses its token, or if the destination cannot hold an event. See docs/sinks.md.`,
		// cobra.NoArgs would print the argument, which may be a URL with a password.
		Args: func(command *cobra.Command, arguments []string) error {
			if len(arguments) > 0 {
				return fmt.Errorf("the command takes only flags (see '%s --help')", command.CommandPath())
			}
			return nil
		},
	}
	flags := addClientFlags(command)
	var options sink.Options
	command.Flags().Var((*decimalValue)(&options.FromHeight), "from-height", "the first height of a new destination (default: 1); a checkpoint overrides it")
	command.Flags().BoolVar(&options.IncludeRejected, "rejected", false, "copy rejected operations too")
	command.Flags().StringSliceVar(&options.AcceptedLosses, "accept-loss", nil, "continue after the losses with these comma-separated `names`, which the sink has printed")
	metricsAddress := command.Flags().String("metrics-listen", "", "serve /metrics on this `address`, over HTTP without authentication")
	command.RunE = flags.withClient(func(command *cobra.Command, ledger *client.Client, _ []string) (err error) {
		options.Destination, err = newDestination()
		if err != nil {
			return err
		}
		registry := prometheus.NewRegistry()
		options.Ledger, options.StartTimeout, options.Metrics = ledger, flags.timeout, sink.NewMetrics(registry)
		options.Logger = installLogger(queueOutputs(), slog.LevelInfo)
		if *metricsAddress != "" {
			listener, err := net.Listen("tcp", *metricsAddress)
			if err != nil {
				return fmt.Errorf("--metrics-listen: %w", err)
			}
			mux := http.NewServeMux()
			mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
			server := &http.Server{Handler: mux, ReadTimeout: defaultCommandTimeout, WriteTimeout: defaultCommandTimeout}
			defer server.Close()
			go func() { _ = server.Serve(listener) }() // It ends with Close.
			options.Logger.Info("serving metrics", "address", listener.Addr())
		}
		return sink.Run(command.Context(), options)
	})
	return command
}
