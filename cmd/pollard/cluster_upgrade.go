package main

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/spf13/cobra"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/gateway/references"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

func newFinishUpgradeCommand(flags *clientFlags) *cobra.Command {
	request := &pollardv1.FinishUpgradeRequest{MinClusterVersion: version.Max}
	command := newChangeCommand(flags, "finish-upgrade", "Activate this release's formats once every process runs it; no process can go back afterwards", 0,
		func(command *cobra.Command, ledger *client.Client, _ []string) (string, error) {
			response, err := callAdmin(command, ledger, adminService.FinishUpgrade, request)
			// Without an import, the chain has all that this step needs.
			if connect.CodeOf(err) == connect.CodeFailedPrecondition && strings.Contains(err.Error(), references.UpgradeWithoutImport) {
				if loadErr := upgradeReferences(command, ledger, flags.timeout); loadErr != nil {
					return "", errors.Join(err, loadErr)
				}
				response, err = callAdmin(command, ledger, adminService.FinishUpgrade, request)
			}
			return fmt.Sprintf("Cluster version %d is active.", response.GetClusterVersion()), err
		})
	command.Flags().BoolVar(&request.WaiveArchive, "waive-archive", false,
		"finish although the nodes cannot read an earlier archive; calls that need its blocks stay unavailable until set-history")
	return command
}

func upgradeReferences(command *cobra.Command, ledger *client.Client, timeout time.Duration) error {
	loader, err := newReferenceLoader(command, ledger, timeout)
	if err != nil {
		return err
	}
	return loader.Upgrade(command.Context())
}
