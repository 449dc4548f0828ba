package main

import (
	"context"
	"fmt"
	"strings"

	"connectrpc.com/connect/v2"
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

func newRecoverCommand(flags *clientFlags) *cobra.Command {
	var lost []string
	var discardsBlocks, waivesLocationCheck bool
	var discardHeight uint64
	var reportDirectory string
	command := newChangeCommand(flags, "recover --lost NAMES", "Resume without orderers and nodes that are lost for good, and retire them", 0,
		func(command *cobra.Command, ledger *client.Client, _ []string) (string, error) {
			request := &pollardv1.RecoverClusterRequest{Lost: strings.Fields(strings.Join(lost, " ")), DiscardLostBlocks: discardsBlocks, WaiveLocationCheck: waivesLocationCheck}
			if command.Flags().Changed("discard-above") {
				request.DiscardAbove = &discardHeight
			}
			return recoverCluster(command, &recoveryCaller{call: ledger.CallRunningNode}, request, reportDirectory)
		})
	command.Long = `Declare orderers and nodes lost for good. Their certificates are revoked, and the cluster resumes without them.
If the orderers have no leader, they continue the longest surviving log as a new generation. What only the lost
processes have reported as final is then lost, so start one of them instead if you can.

The command refuses if a named process answers, if another orderer, another node or the history location does not,
or if it would lose a block that a survivor or the location has or knows to be final. If most orderers are lost, it
waits for their replacements. It registers every replacement that runs.

With --discard-lost-blocks, a shard whose last blocks neither a running node nor the history location has continues
without its internal operations in those. The other shards lose nothing. The command writes the debits, new debts and
lost accounts of each such shard to a file, and the shard then awaits 'pollard cluster reopen-shard'.`
	command.Flags().StringSliceVar(&lost, "lost", nil, "the `names` of the lost orderers and nodes, separated by commas")
	command.Flags().BoolVar(&discardsBlocks, "discard-lost-blocks", false, "also continue each shard whose last blocks no copy has")
	command.Flags().BoolVar(&waivesLocationCheck, "waive-location-check", false, "also resume if the history location is slow, empty or unreadable, and lose the final blocks that only it has")
	command.Flags().Var(newIntegerValue(&discardHeight), "discard-above", "accept the loss above this `height` that a refusal has listed")
	command.Flags().StringVar(&reportDirectory, "report-dir", ".", "the `directory` for the files of --discard-lost-blocks")
	command.MarkFlagsOneRequired("lost", "discard-lost-blocks")
	return command
}

// recoveryCaller sends the registrations to the node that has made the recovery. The client may also know nodes that were only
// cut off, and whose chain has not had it.
type recoveryCaller struct {
	// call repeats a request with any node's connection until it has a result.
	call        func(context.Context, func(context.Context, *connect.Client) error) error
	coordinator *connect.Client
}

func (c *recoveryCaller) callAnyNode(ctx context.Context, request func(context.Context, *connect.Client) error) error {
	return c.call(ctx, func(ctx context.Context, connection *connect.Client) error {
		err := request(ctx, connection)
		if err == nil {
			c.coordinator = connection
		}
		return err
	})
}

// callCoordinator requires a successful callAnyNode.
func (c *recoveryCaller) callCoordinator(ctx context.Context, request func(context.Context, *connect.Client) error) error {
	return c.call(ctx, func(ctx context.Context, _ *connect.Client) error { return request(ctx, c.coordinator) })
}

func recoverCluster(command *cobra.Command, caller *recoveryCaller, request *pollardv1.RecoverClusterRequest, reportDirectory string) (string, error) {
	var response *pollardv1.RecoverClusterResponse
	isPrinted := map[string]bool{}
	if err := repeatStep(command, func() (_ string, err error) {
		response, err = callAdminThrough(command, caller.callAnyNode, adminService.RecoverCluster, request)
		for _, warning := range response.GetWarnings() {
			if !isPrinted[warning] {
				fmt.Fprintln(command.ErrOrStderr(), warning)
				isPrinted[warning] = true
			}
		}
		if missing := response.GetMissingReplacements(); len(missing) > 0 {
			return fmt.Sprintf("waiting for replacements of %s: run 'pollard issue NAME --replace' for each, and start it on an empty data directory", strings.Join(missing, ", ")), err
		}
		return response.GetWaitingFor(), err
	}); err != nil {
		return "", err
	}
	var lines []string
	if lost := request.GetLost(); len(lost) > 0 {
		lines = append(lines, fmt.Sprintf("The cluster runs generation %d, and has retired %s. Never start those again.", response.GetGeneration(), strings.Join(lost, ", ")))
	}
	for _, replacement := range response.GetReplacements() {
		if _, err := callAdminThrough(command, caller.callCoordinator, adminService.RegisterProcess, replacement); err != nil {
			return "", fmt.Errorf("the cluster has resumed, but the replacement of %s needs 'pollard cluster replace': %w", replacement.GetName(), err)
		}
		lines = append(lines, fmt.Sprintf("The replacement of %s at %s is registered.", replacement.GetName(), replacement.GetAddress()))
	}
	if shards := response.GetShardsWithoutMajority(); len(shards) > 0 {
		lines = append(lines, fmt.Sprintf("Shards %v have lost their majority. They run again once other nodes or replacements have them from a surviving copy or the history location.", shards))
	}
	if request.GetDiscardLostBlocks() {
		losses, err := reportLosses(command, caller, response.GetLosses(), reportDirectory)
		lines = append(lines, losses...)
		if err != nil {
			return "", err
		}
	}
	return strings.Join(append(lines, "'pollard status' shows what is left to replace."), "\n"), nil
}
