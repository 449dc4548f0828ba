package main

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/cluster/config"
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
	credentials, err := process.LoadCredentials()
	if err != nil {
		return nil, err
	}
	request := &pollardv1.RegisterProcessRequest{
		Role: string(process.Role), Name: process.Name, Address: process.Advertise, Zone: process.Zone,
		Endpoint: process.Endpoint, Shards: process.Shards, CertificateNotBefore: credentials.GetCertificate().Leaf.NotBefore.Unix(),
	}
	if process.Role == wire.RoleProver {
		key, err := process.LoadProverKey()
		if err != nil {
			return nil, err
		}
		request.PublicKey = key.Public().(ed25519.PublicKey)
	}
	return request, nil
}

func addProcess(command *cobra.Command, ledger *client.Client, _ []string) (string, error) {
	request, err := loadRegistration(command)
	if err == nil {
		_, err = callAdmin(command, ledger, adminService.RegisterProcess, request)
	}
	if err == nil && wire.Role(request.GetRole()) == wire.RoleNode {
		_, err = rebalanceNodes(command, ledger, nil)
	}
	return request.GetName() + " is in the cluster.", err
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
	if _, err := callAdmin(command, ledger, adminService.RegisterProcess, request); err != nil || request.GetReplace() {
		return fmt.Sprintf("%s is now at %s. 'pollard status' shows when it is in service.", request.GetName(), request.GetAddress()), err
	}
	return removeNode(command, ledger, arguments)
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
	return node + " leads no shard.", repeatStep(command, func() (string, error) {
		status, err := ledger.GetStatus(command.Context())
		if status.GetConfigVersion() < change.GetConfigVersion() ||
			slices.ContainsFunc(status.GetShards(), func(shard *pollardv1.ShardStatus) bool { return shard.GetLeader() == node }) {
			return "waiting for " + node + " to hand over its shards", err
		}
		return "", err
	})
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
