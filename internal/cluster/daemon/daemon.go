// Package daemon runs one orderer, node or prover: it connects the protocol code to sockets, disks and the clock.
package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/cluster/datadir"
	"github.com/pollard-pay/pollard/internal/cluster/discovery"
	"github.com/pollard-pay/pollard/internal/cluster/genesis"
	"github.com/pollard-pay/pollard/internal/cluster/pki"
	"github.com/pollard-pay/pollard/internal/platform/disk"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/transport"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// ErrHandOver, as the cause with which Run's context is cancelled, makes a node hand over its shards and
// finish its open calls before it stops. A prover finishes its jobs and leaves the pool.
var ErrHandOver = errors.New("stopping after a handover")

// Options configure Run.
type Options struct {
	Process *config.Process
	// DataDirectory may be empty for a prover, which stores nothing.
	DataDirectory string
	// FirstCore, if not nil, is the index of the core of a prover's first worker. The other workers use the next cores.
	FirstCore *int
	// GRPCListen is the address of a node's port for small gRPC calls, or empty.
	GRPCListen string
	// BalancesLocation, if not empty, is the location from which a node copies imported opening balances to DataDirectory.
	BalancesLocation string
	Logger           *slog.Logger
	// CountLostLogLines returns the number of lines that did not reach the output of Logger.
	CountLostLogLines func() uint64
}

type daemon struct {
	Options
	credentials *pki.Credentials
	metrics     *prometheus.Registry
	runtime     *eventloop.Process
	// data is nil if DataDirectory is empty.
	data *datadir.Directory
	// diskMonitor measures the operations on data.
	diskMonitor disk.Monitor
	// loop runs the daemon's own timers.
	loop      eventloop.Loop
	transport *transport.Transport
	discovery *discovery.Service
	// chainConfig is the newest configuration that the process knows, possibly from an earlier start. A prover
	// learns only the revocations.
	chainConfig       atomic.Pointer[wire.Config]
	revocationSources revocationSources
	// unsavedConfig has an element while chainConfig may be newer than its file.
	unsavedConfig chan struct{}
	// reloadError is the result of the last reload of credentials.
	reloadError atomic.Pointer[error]
	// references is a node's table of imported references, if it has one.
	references atomic.Pointer[genesis.CheckedTable]
}

// service is the part of a process that depends on its role.
type service struct {
	handleMessage wire.Handler
	// observeMessage, if not nil, also sees the messages that the discovery service takes.
	observeMessage func(from wire.Peer, message proto.Message)
	// readiness serves /readyz.
	readiness http.Handler
	// handOver, if not nil, blocks until other processes have taken over or ctx ends.
	handOver func(ctx context.Context)
}

// Run serves until ctx ends or the process fails. The caller must then exit: every component recovers from
// a crash, so none has a separate shutdown, and the exit releases the data directory after the last write.
func Run(ctx context.Context, options Options) error {
	process := options.Process
	d := &daemon{Options: options, metrics: prometheus.NewRegistry(), runtime: eventloop.NewProcess(context.Background())}
	d.loop = d.runtime.NewLoop("daemon")
	var err error
	if d.credentials, err = process.LoadCredentials(); err != nil {
		return err
	}
	if options.DataDirectory != "" || process.Role != wire.RoleProver {
		if d.data, err = datadir.Open(options.DataDirectory, process.GetOwner()); err != nil {
			return err
		}
		go d.watchDataDirectory()
		d.startDiskMonitor()
	}
	if options.BalancesLocation != "" {
		if err := d.downloadBalances(ctx); err != nil {
			return fmt.Errorf("get the opening balances of %s: %w", process.Name, err)
		}
	}
	tuneGarbageCollector(d.loop, process.Role)
	role, err := d.startService()
	if err != nil {
		return fmt.Errorf("start %s: %w", process.Name, err)
	}
	d.Logger.Info("started", "listen", process.Listen, "monitoring", process.GetMonitoringURL(), "data_dir", options.DataDirectory)

	select {
	case <-d.runtime.Context().Done():
	case <-ctx.Done():
		d.Logger.Info("stopping", "cause", context.Cause(ctx))
		if role.handOver != nil && errors.Is(context.Cause(ctx), ErrHandOver) {
			role.handOver(d.runtime.Context())
		}
	}
	if failure := context.Cause(d.runtime.Context()); failure != nil {
		return fmt.Errorf("%s stopped: %w", process.Name, failure)
	}
	return nil
}

func (d *daemon) startService() (*service, error) {
	var err error
	if d.transport, err = OpenTransport(d.Process, d.credentials, d.Logger, d.metrics); err != nil {
		return nil, err
	}
	d.transport.WatchDuplicate(d.loop.Fail)
	d.discovery = discovery.NewService(d.Process.Name, d.Process.Genesis.GetConfig().GetOrderers(), d.transport, d.buildHostReport)
	d.loadChainConfig()
	role, err := map[wire.Role]func() (*service, error){
		wire.RoleOrderer: d.startOrderer, wire.RoleNode: d.startNode, wire.RoleProver: d.startProver,
	}[d.Process.Role]()
	if err != nil {
		return nil, err
	}
	d.transport.Serve(func(from wire.Peer, message proto.Message) bool {
		if role.observeMessage != nil {
			role.observeMessage(from, message)
		}
		return d.discovery.HandleMessage(from, message) || role.handleMessage(from, message)
	})
	if d.Process.Role != wire.RoleProver {
		eventloop.Repeat(d.loop, discovery.SearchInterval, func() bool {
			d.discovery.SearchOrderers(d.chainConfig.Load())
			return true
		})
	}
	d.watchCredentials()
	return role, d.serveMonitoring(role.readiness)
}

func (d *daemon) buildHostReport() *wire.HostReport {
	report := &wire.HostReport{CertificateExpiries: d.credentials.GetExpiries(), Duplicates: d.transport.ListDuplicates(), DiskHang: d.describeDiskHang()}
	if err := d.reloadError.Load(); err != nil && *err != nil {
		report.CredentialError = strings.ToValidUTF8((*err).Error(), "?")
	}
	report.ReferencesHash, report.IsHashingReferences = d.references.Load().GetHash()
	leaf := d.credentials.GetPublicCertificate().Leaf
	report.ApiCertificateLifetimeSeconds = leaf.NotAfter.Unix() - leaf.NotBefore.Unix()
	return report
}
