package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/pollard-pay/pollard/internal/cluster/config"
)

const certificateInstructions = `Wrote ca.pem and identity.pem in each directory under %s, and in monitoring/.
Copy them to their hosts. A process loads them within a second and logs "loaded new certificates".
%s`

func init() {
	parent := &cobra.Command{Use: "certificates", Short: "Rotate certificates and the certificate authority without downtime"}
	parent.AddCommand(
		newCertificateCommand("renew", "Issue a new certificate and key for every process", (*config.Cluster).RenewCertificates, ""),
		newCertificateCommand("add-authority", "Step 1 of 3: create a new authority and trust it too", (*config.Cluster).AddAuthority,
			"Give API clients the new ca_certificate of client.json. When all have their files, run switch-authority.\n"),
		newCertificateCommand("switch-authority", "Step 2 of 3: sign every certificate with the new authority", (*config.Cluster).SwitchAuthority,
			"When every process has loaded its files, run retire-authority.\n"),
		newCertificateCommand("retire-authority", "Step 3 of 3: stop trusting the old authority", (*config.Cluster).RetireAuthority,
			"Give API clients the new ca_certificate of client.json.\n"),
	)
	rootCommand.AddCommand(parent)
}

func newCertificateCommand(name, summary string, runStep func(*config.Cluster) error, nextStep string) *cobra.Command {
	command := &cobra.Command{Use: name + " --cluster-dir DIRECTORY", Short: summary}
	directory := command.Flags().String("cluster-dir", "", "the `directory` from 'pollard init' or 'pollard up'")
	requireFlagsOrArguments(command, "cluster-dir")
	command.RunE = func(command *cobra.Command, _ []string) error {
		c, err := config.Open(*directory)
		if err != nil {
			return err
		}
		if err := runStep(c); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), certificateInstructions, c.GetPath("config"), nextStep)
		return nil
	}
	return command
}
