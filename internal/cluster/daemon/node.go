package daemon

import (
	"context"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/cluster/firstdata"
	"github.com/pollard-pay/pollard/internal/cluster/genesis"
	"github.com/pollard-pay/pollard/internal/gateway"
	"github.com/pollard-pay/pollard/internal/gateway/admin"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/gateway/references"
	"github.com/pollard-pay/pollard/internal/node"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/cpumeter"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// handOverTimeout bounds the wait for successors to catch up and build their Merkle trees. A handover waits for no proof.
	handOverTimeout      = 20 * time.Second
	publishRetryInterval = 100 * time.Millisecond
	// locationStallTimeout ends a silent request to the history location. Another node takes the upload over sooner.
	locationStallTimeout = 10 * time.Second
)

// adminNode implements admin.Node.
type adminNode struct {
	*node.Node
	backend.Peers
}

func (d *daemon) startNode() (*service, error) {
	var imported backend.ImportedReferences
	table, err := genesis.OpenCheckedTable(context.Background(), d.Process.Genesis, d.Process.GetBalancesParent(), d.GetKnownConfig, d.Logger)
	if err != nil {
		return nil, err
	} else if table != nil {
		imported = table
	}
	d.references.Store(table)
	changes := new(admin.ChangeIndex)
	eventloop.Repeat(d.loop, admin.ProgressInterval, func() bool {
		changes.RecordProgress()
		return true
	})
	ledgerNode, err := node.New(node.Options{
		Name: d.Process.Name, Runtime: d.runtime, Network: d.transport, FS: d.diskMonitor.WrapFS(d.data), Directory: d.DataDirectory,
		Genesis: d.Process.Genesis, LoadGenesis: d.Process.LoadGenesisState, OnConfig: d.applyChainConfig, OpenLocation: openLocation,
		ReadReferences: table.ReadPart, Logger: d.Logger, Metrics: d.metrics, ReadSuspendedTime: readSuspendedTime, RecordConfig: changes.RecordConfig,
		RecoveryHost: d.buildRecoveryHost(), MeasureCPU: cpumeter.New().Measure,
	})
	if err != nil {
		return nil, err
	}
	if d.Process.PinPeers {
		d.publishPinnedAddresses(ledgerNode.Ordering())
	}
	adminService := admin.NewService(adminNode{ledgerNode, d}, ledgerNode.Ordering(), d.Logger)
	adminService.ClusterID = d.Process.ClusterID
	adminService.Changes = changes
	adminService.Recovery = admin.RecoveryBackend{
		ChainID: chain.ComputeChainID(d.Process.Genesis), GetKnownConfig: d.GetKnownConfig, RunRound: ledgerNode.RunRecoveryRound,
		OpenLocation: openLocation, DrawRandom: d.loop.Random, Sources: ledgerNode.GetSubstitutionSources(),
	}
	ledger := backend.NewLedger(ledgerNode, ledgerNode.Ordering())
	ledger.Imported = imported
	adminService.FindReferenceObstacle = references.NewDirectory(ledger).FindUpgradeObstacle
	backupService := &admin.BackupService{
		Admin: adminService, ListEntries: ledgerNode.Ordering().ListEntries, LoadGenesis: d.Process.LoadGenesisState, OpenLocation: openLocation,
		ReadReferences: table.ReadPart, FetchState: ledgerNode.Ordering().FetchState, Genesis: d.Process.Genesis,
	}
	api, err := d.startAPI(gateway.Options{
		Node: ledgerNode, Chain: ledgerNode.Ordering(), Peers: d, Imported: imported, Logger: d.Logger, Metrics: d.metrics,
		Services:           []func(*connect.Server){adminService.Register, backupService.Register},
		GetProverWorkers:   func() map[string]int { return mapProverWorkers(ledgerNode) },
		ChangeLimitRules:   adminService.ChangeLimitRules,
		GetProverWait:      func() time.Duration { return ledgerNode.Dispatcher().Status().QueueWait },
		GetCondition:       ledgerNode.GetCondition,
		IsCatchingUp:       ledgerNode.IsCatchingUp,
		GetFenceState:      ledgerNode.GetFenceState,
		ReadColdBlock:      ledgerNode.ReadColdBlock,
		GetSuspensionCause: ledgerNode.GetSuspensionCause,
	})
	if err != nil {
		return nil, err
	}
	return &service{handleMessage: ledgerNode.HandleMessage, readiness: api.gateway, handOver: func(ctx context.Context) {
		api.gateway.Leave()
		d.waitForHandOver(ctx, ledgerNode.Drain)
		if err := api.shutDown(ctx); err != nil {
			d.Logger.Warn("stopping with open API calls", "error", err)
		}
	}}, nil
}

// downloadBalances makes the node use the opening balances in its data directory, which it first copies there if necessary.
func (d *daemon) downloadBalances(ctx context.Context) error {
	objects, err := openLocation(d.BalancesLocation)
	if err != nil {
		return err
	}
	d.Process.BalancesParent = d.DataDirectory
	return firstdata.DownloadBalances(ctx, d.Process, d.DataDirectory, objects)
}

func openLocation(location string) (objectstore.Store, error) {
	return objectstore.Open(location, locationStallTimeout)
}

// mapProverWorkers returns the worker count of each reachable prover.
func mapProverWorkers(ledgerNode *node.Node) map[string]int {
	workers := map[string]int{}
	for _, prover := range ledgerNode.Dispatcher().Status().Provers {
		if prover.Reachable {
			workers[prover.Name] = prover.Workers
		}
	}
	return workers
}

func (d *daemon) waitForHandOver(ctx context.Context, drain func(done func())) {
	ctx, cancel := context.WithTimeout(ctx, handOverTimeout)
	defer cancel()
	drain(cancel)
	<-ctx.Done()
	if ctx.Err() == context.DeadlineExceeded {
		d.Logger.Warn("the handover did not finish", "timeout", handOverTimeout)
	}
}

// publishPinnedAddresses proposes the addresses of Process.Peers until the chain has them, since clients
// learn the nodes' endpoints from the chain.
func (d *daemon) publishPinnedAddresses(ordering *client.Client) {
	retry := func(error) { d.loop.AfterFunc(publishRetryInterval, func() { d.publishPinnedAddresses(ordering) }) }
	view := ordering.View()
	if view == nil || !ordering.Health().Healthy {
		retry(nil)
	} else if config := d.Process.ApplyPeers(view.Config); !proto.Equal(config, view.Config) {
		change := &wire.ConfigChange{PreviousVersion: config.GetVersion(), Config: config}
		ordering.Propose(&wire.Command{Command: &wire.Command_ConfigChange{ConfigChange: change}}, retry)
	}
}
