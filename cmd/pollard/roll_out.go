package main

import (
	"context"
	"errors"
	"net"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/tools/rollout"
)

func init() {
	command := &cobra.Command{
		Use:   "roll-out --selector LABELS --service-account-dir DIRECTORY",
		Short: "Restart a Kubernetes cluster's outdated pods one at a time, while its status has no problem",
		Long:  "The Helm chart runs this command in a Job after each upgrade and rollback. It works only inside a pod.",
	}
	flags := addClientFlags(command)
	selector := command.Flags().String("selector", "", "the `labels` of the StatefulSets and their pods")
	accountDirectory := command.Flags().String("service-account-dir", "", "the `directory` with the service account's token, ca.crt and namespace")
	stepTimeout := 30 * time.Minute
	command.Flags().Var((*durationValue)(&stepTimeout), "step-timeout", "time limit of each wait for health")
	refuseZeroFlags(command, "step-timeout")
	requireFlagsOrArguments(command, "selector", "service-account-dir")
	command.RunE = flags.withClient(func(command *cobra.Command, ledger *client.Client, _ []string) error {
		host, port := os.Getenv("KUBERNETES_SERVICE_HOST"), os.Getenv("KUBERNETES_SERVICE_PORT")
		if host == "" || port == "" {
			return errors.New("$KUBERNETES_SERVICE_HOST and $KUBERNETES_SERVICE_PORT must be set, as they are in a pod")
		}
		api, err := rollout.OpenAPI("https://"+net.JoinHostPort(host, port), *accountDirectory)
		if err != nil {
			return err
		}
		return rollout.Run(command.Context(), rollout.Options{
			Cluster: rollout.StatefulSets{API: api, Selector: *selector}, StepTimeout: stepTimeout, Progress: command.OutOrStdout(),
			CheckHealth: func(ctx context.Context) error {
				status, err := ledger.GetStatus(ctx)
				if err == nil && len(status.GetProblems()) > 0 {
					return errors.New(strings.Join(status.GetProblems(), "; "))
				}
				return err
			},
		})
	})
	rootCommand.AddCommand(command)
}
