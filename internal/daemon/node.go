package daemon

import (
	"context"
	"net/http"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/admin"
	"github.com/pollard-pay/pollard/internal/cluster"
	"github.com/pollard-pay/pollard/internal/dashboard"
	"github.com/pollard-pay/pollard/internal/follower"
	"github.com/pollard-pay/pollard/internal/gateway"
	"github.com/pollard-pay/pollard/internal/node"
	"github.com/pollard-pay/pollard/internal/wire"
)

const (
	// handOverTimeout covers a full backlog of the slowest proofs.
	handOverTimeout = 20 * time.Second
	// openCallTimeout bounds the wait for open API calls after the handover.
	openCallTimeout      = 10 * time.Second
	publishRetryInterval = 100 * time.Millisecond
)

func (d *daemon) startNode() (*service, error) {
	ledgerNode, err := node.New(node.Options{
		Name: d.Process.Name, Runtime: d.runtime, Network: d.transport, FS: vfs.Default, Directory: d.DataDirectory,
		Genesis: d.Process.Genesis, LoadGenesis: d.Process.LoadGenesisState, OnConfig: d.applyChainConfig,
		Logger: d.Logger, Metrics: d.metrics,
	})
	if err != nil {
		return nil, err
	}
	if d.Process.PinPeers {
		d.publishPinnedAddresses(ledgerNode.Follower())
	}
	adminService := admin.NewService(ledgerNode, ledgerNode.Follower(), d.Logger)
	backupService := &admin.BackupService{Admin: adminService, ListEntries: ledgerNode.Follower().ListEntries, LoadGenesis: d.Process.LoadGenesisState}
	api := gateway.New(gateway.Options{
		Node: ledgerNode, Chain: ledgerNode.Follower(), Logger: d.Logger, Metrics: d.metrics,
		Services:         []func(*connect.Server){adminService.Register, backupService.Register},
		GetProverWorkers: func() map[string]int { return mapProverWorkers(ledgerNode) },
	})
	mux := http.NewServeMux()
	mux.Handle("/", api)
	dashboard.Mount(mux)
	if !d.Process.HasTLSEndpoint() && cluster.IsLoopback(d.Process.Advertise) {
		mux.Handle("GET /metrics", d.newMetricsHandler())
	}
	shutDown, err := d.serveAPI(api, mux)
	return &service{handleMessage: ledgerNode.HandleMessage, readiness: api, handOver: func(ctx context.Context) {
		d.waitForHandOver(ctx, ledgerNode.Drain)
		api.Drain()
		ctx, cancel := context.WithTimeout(ctx, openCallTimeout)
		defer cancel()
		if err := shutDown(ctx); err != nil {
			d.Logger.Warn("stopping with open API calls", "error", err)
		}
	}}, err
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
	if <-ctx.Done(); ctx.Err() == context.DeadlineExceeded {
		d.Logger.Warn("the handover did not finish", "timeout", handOverTimeout)
	}
}

// publishPinnedAddresses proposes the addresses of Process.Peers until the chain has them, since clients
// learn the nodes' endpoints from the chain.
func (d *daemon) publishPinnedAddresses(chain *follower.Follower) {
	retry := func(error) { d.loop.AfterFunc(publishRetryInterval, func() { d.publishPinnedAddresses(chain) }) }
	view := chain.View()
	if view == nil || !chain.Health().Healthy {
		retry(nil)
	} else if config := d.Process.ApplyPeers(view.Config); !proto.Equal(config, view.Config) {
		change := &wire.ConfigChange{PreviousVersion: config.GetVersion(), Config: config}
		chain.Propose(&wire.Command{Command: &wire.Command_ConfigChange{ConfigChange: change}}, retry)
	}
}
