package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/pollard-pay/pollard/client"
)

const (
	clientConfigVariable  = "POLLARD_CLIENT_CONFIG"
	defaultCommandTimeout = 30 * time.Second
)

// clientFlags holds the flags of every command that calls the API.
type clientFlags struct {
	configPath string
	json       bool
	viaProxy   bool
	timeout    time.Duration
}

// addClientFlags adds --client-config, --via-proxy, --json and --timeout to a command and its subcommands.
func addClientFlags(command *cobra.Command) *clientFlags {
	flags := &clientFlags{timeout: defaultCommandTimeout}
	command.PersistentFlags().StringVar(&flags.configPath, "client-config", "",
		"client.json `file` with the endpoints and the token (default $"+clientConfigVariable+")")
	command.PersistentFlags().BoolVar(&flags.viaProxy, "via-proxy", false, "call only the configured endpoints, in a form that any HTTP proxy passes")
	command.PersistentFlags().BoolVar(&flags.json, "json", false, "print JSON")
	command.PersistentFlags().Var((*durationValue)(&flags.timeout), "timeout", "time limit of one request, with its retries")
	return flags
}

func (f *clientFlags) loadConfig() (client.Config, error) {
	path := cmp.Or(f.configPath, os.Getenv(clientConfigVariable))
	if path == "" {
		return client.Config{}, errors.New("--client-config or $" + clientConfigVariable +
			" must name a client.json file; 'pollard up' writes one into its data directory")
	}
	if f.timeout <= 0 {
		return client.Config{}, fmt.Errorf("--timeout %s is not positive", f.timeout)
	}
	config, err := client.LoadConfig(path)
	config.ViaProxy = config.ViaProxy || f.viaProxy
	return config, err
}

// withClient returns a cobra RunE function that opens a client, calls run and closes the client.
func (f *clientFlags) withClient(run func(command *cobra.Command, ledger *client.Client, arguments []string) error,
) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		config, err := f.loadConfig()
		if err != nil {
			return err
		}
		ledger, err := client.New(config, client.Options{Timeout: f.timeout})
		if err != nil {
			return err
		}
		defer ledger.Close()
		return run(command, ledger, arguments)
	}
}
