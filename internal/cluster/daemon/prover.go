package daemon

import (
	"cmp"
	"context"
	"runtime"
	"sync"

	"github.com/pollard-pay/pollard/internal/ledger/proof"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/prover/worker"
)

// spareProverThreads run the loop and the network, so that progress reports never wait for a worker's time slice.
const spareProverThreads = 2

func (d *daemon) startProver() (*service, error) {
	key, err := d.Process.LoadProverKey()
	if err != nil {
		return nil, err
	}
	workerCount := cmp.Or(d.Process.Workers, runtime.GOMAXPROCS(0))
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), workerCount+spareProverThreads))
	options := worker.Options{
		Name: d.Process.Name, Loop: d.runtime.NewLoop("prover"), Network: d.transport, ChainID: chain.ComputeChainID(d.Process.Genesis),
		Prover: proof.NewProver(key), Workers: workerCount, Logger: d.Logger, Metrics: d.metrics,
	}
	// With fewer workers than cores, only the operator knows which cores other provers use.
	if d.FirstCore != nil || workerCount == runtime.NumCPU() {
		firstCore := *cmp.Or(d.FirstCore, new(0))
		var warning sync.Once
		options.BindWorker = func(workerIndex int) {
			if err := bindThread(firstCore + workerIndex); err != nil {
				warning.Do(func() { d.Logger.Warn("cannot bind workers to cores", "error", err) })
			}
		}
	}
	server := worker.NewServer(options)
	gate := d.startRevocationGate(server.HandleMessage)
	return &service{handleMessage: gate.handleMessage, readiness: newCheckHandler(gate.checkOpen), handOver: func(ctx context.Context) {
		d.waitForHandOver(ctx, server.Drain)
	}}, nil
}
