package main

import (
	"fmt"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/platform/syntax"
)

func setDeadNodeTimeout(command *cobra.Command, ledger *client.Client, arguments []string) (string, error) {
	timeout, ok := syntax.ParseDuration(arguments[0])
	if !ok || timeout < 0 {
		return "", fmt.Errorf("timeout %q is not a duration such as 10m, or 0 for never", arguments[0])
	}
	_, err := callAdmin(command, ledger, adminService.SetDeadNodeTimeout, &pollardv1.SetDeadNodeTimeoutRequest{Timeout: durationpb.New(timeout)})
	if timeout == 0 {
		return "The replicas of a silent node stay there until you remove or replace it.", err
	}
	return fmt.Sprintf("The replicas of a node move to the others once it has been silent for %s.", timeout), err
}
