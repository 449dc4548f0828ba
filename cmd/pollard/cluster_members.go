package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	stepInterval         = 200 * time.Millisecond
	stepProgressInterval = 2 * time.Second
)

func loadRegistration(command *cobra.Command) (*pollardv1.RegisterProcessRequest, error) {
	process, err := config.LoadProcess(command.Flag("config").Value.String())
	if err != nil {
		return nil, err
	}
	return process.LoadRegistration()
}

func addProcess(command *cobra.Command, ledger *client.Client, _ []string) (string, error) {
	request, err := loadRegistration(command)
	if err != nil {
		return "", err
	}
	registration, err := callAdmin(command, ledger, adminService.RegisterProcess, request)
	if err == nil && wire.Role(request.GetRole()) == wire.RoleNode {
		if _, err = rebalanceNodes(command, ledger, nil); err == nil {
			err = checkNodeInService(command, ledger, request.GetName(), registration)
		}
	}
	return request.GetName() + " is in the cluster.", err
}

// checkNodeInService follows the moves to a new node, which also end if another command drains or removes it.
func checkNodeInService(command *cobra.Command, ledger *client.Client, name string, registration *pollardv1.ChangeResponse) error {
	return repeatStep(command, func() (string, error) {
		status, err := ledger.GetStatus(command.Context())
		if status.GetConfigVersion() < registration.GetConfigVersion() {
			return "waiting for a status that has " + name, err
		}
		if node := findNodeStatus(status, name); err == nil && (node == nil || node.GetDraining()) {
			return "", fmt.Errorf("%s takes no replica, because another command has drained or removed it", name)
		}
		return "", err
	})
}

func findNodeStatus(status *pollardv1.GetStatusResponse, name string) *pollardv1.NodeStatus {
	if index := slices.IndexFunc(status.GetNodes(), func(node *pollardv1.NodeStatus) bool { return node.GetName() == name }); index >= 0 {
		return status.GetNodes()[index]
	}
	return nil
}

func replaceProcess(command *cobra.Command, ledger *client.Client, arguments []string) (string, error) {
	request, err := loadRegistration(command)
	if err != nil {
		return "", err
	}
	request.Replace = request.GetName() == arguments[0]
	if !request.GetReplace() && wire.Role(request.GetRole()) != wire.RoleNode {
		return "", fmt.Errorf("--config is that of %s, expected that of %s: only a node's replacement can have another name", request.GetName(), arguments[0])
	}
	registration, err := callAdmin(command, ledger, adminService.RegisterProcess, request)
	if err != nil || request.GetReplace() {
		return fmt.Sprintf("%s is now at %s. 'pollard status' shows when it is in service.", request.GetName(), request.GetAddress()), err
	}
	message, err := removeNode(command, ledger, arguments)
	if err == nil {
		err = checkNodeInService(command, ledger, request.GetName(), registration)
	}
	return message, err
}

func removeNode(command *cobra.Command, ledger *client.Client, arguments []string) (string, error) {
	return arguments[0] + " is removed. It can be stopped, and its data deleted. Delete its endpoint from every client.json.", repeatStep(command, func() (string, error) {
		progress, err := callAdmin(command, ledger, adminService.RemoveNode, &pollardv1.RemoveNodeRequest{Node: arguments[0]})
		return describeMoves(progress), err
	})
}

func rebalanceNodes(command *cobra.Command, ledger *client.Client, _ []string) (string, error) {
	return "The replicas are balanced. The leaders follow by themselves.", repeatStep(command, func() (string, error) {
		progress, err := callAdmin(command, ledger, adminService.Rebalance, &pollardv1.RebalanceRequest{})
		return describeMoves(progress), err
	})
}

func describeMoves(progress *pollardv1.StepResponse) string {
	switch {
	case progress.GetDone():
		return ""
	case len(progress.GetWaitingFor()) > 0:
		return fmt.Sprintf("%d replicas to move; %s", progress.GetRemainingMoves(), progress.GetWaitingFor()[0])
	}
	return fmt.Sprintf("%d replicas to move", progress.GetRemainingMoves())
}

func drainNode(command *cobra.Command, ledger *client.Client, arguments []string) (string, error) {
	node := arguments[0]
	change, err := callAdmin(command, ledger, adminService.SetDraining, &pollardv1.SetDrainingRequest{Node: node, Draining: true})
	if err != nil {
		return "", err
	}
	var stoppedShards []uint32
	err = repeatStep(command, func() (string, error) {
		status, err := ledger.GetStatus(command.Context())
		isWaiting := status.GetConfigVersion() < change.GetConfigVersion()
		stoppedShards = nil
		for _, shard := range status.GetShards() {
			switch {
			case shard.GetLeader() != node:
			case findNodeStatus(status, node).GetReachable() || hasReachableMajority(status, shard):
				isWaiting = true
			default:
				stoppedShards = append(stoppedShards, shard.GetShard())
			}
		}
		if isWaiting {
			return "waiting for " + node + " to hand over its shards", err
		}
		return "", err
	})
	if len(stoppedShards) > 0 {
		return fmt.Sprintf("%s is draining and unreachable. Shards %v have no majority to elect another leader: start or remove their unreachable nodes.", node, stoppedShards), err
	}
	return node + " leads no shard.", err
}

func hasReachableMajority(status *pollardv1.GetStatusResponse, shard *pollardv1.ShardStatus) bool {
	voterCount, reachableCount := 0, 0
	for _, replica := range shard.GetReplicas() {
		if !replica.GetLearner() {
			voterCount++
			if findNodeStatus(status, replica.GetNode()).GetReachable() {
				reachableCount++
			}
		}
	}
	return reachableCount >= chain.ComputeMajority(voterCount)
}

func undrainNode(command *cobra.Command, ledger *client.Client, arguments []string) (string, error) {
	_, err := callAdmin(command, ledger, adminService.SetDraining, &pollardv1.SetDrainingRequest{Node: arguments[0]})
	return arguments[0] + " can lead shards again.", err
}

// repeatStep calls step until it fails or returns an empty description of the remaining work.
func repeatStep(command *cobra.Command, step func() (remainingWork string, err error)) error {
	var printTime time.Time
	for {
		remainingWork, err := step()
		switch {
		case command.Context().Err() != nil:
			return fmt.Errorf("interrupted; run '%s' again to resume", command.CommandPath())
		case err != nil || remainingWork == "":
			return err
		case time.Since(printTime) >= stepProgressInterval:
			fmt.Fprintln(command.ErrOrStderr(), remainingWork)
			printTime = time.Now()
		}
		time.Sleep(stepInterval)
	}
}
