package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
)

const (
	// openingBalance and maxAmount keep the balances near zero, so that debits race for the same money.
	openingBalance = 100
	maxAmount      = 70
	// maxShards bounds the shards that have accounts of the workload.
	maxShards        = 16
	accountsPerShard = 3
	// maxCreditsPerSplit is the limit of the API.
	maxCreditsPerSplit = 64
	// minClientCount is the least number of writers, and of readers. Each calls one node only, so that an
	// unresponsive node neither stalls the others nor loses its clients.
	minClientCount = 12
	// Porcupine's search is exponential in the number of concurrent calls on a pair.
	writersPerPair = 3
	readersPerPair = 2
	// closableCount is the number of accounts that the workload empties and closes.
	closableCount = 6
	// ProbeClosureCount is the number of accounts that a scenario can close.
	ProbeClosureCount = 3
	// recentCount is the number of newest operations that are resent, looked up, refunded or captured.
	recentCount = 96
	// maxSampledExportAccounts is the size above which the supply is summed only once, at the end.
	maxSampledExportAccounts = 100_000
	maxCallInterval          = 80 * time.Millisecond
	maxSampleInterval        = time.Second
)

// callTimeouts has values below and above the time to finality, so that calls end with every status.
var callTimeouts = []time.Duration{400 * time.Millisecond, time.Second, 3 * time.Second}

// Workload is a set of concurrent clients. It draws from an unseeded source, because the timing of real
// processes is not repeatable anyway: the Record is the evidence of a failure.
type Workload struct {
	*recorder
	// accounts, closable, markerPayers, scriptedPayer and probeClosables are Record.Accounts without Record.Pairs, Record.AssetAccounts and Record.CappedAccount.
	accounts, closable []uint64
	// markerPayers has one account for each shard, which sends only markers.
	markerPayers []uint64
	// scriptedPayer belongs to RecordEveryResponse.
	scriptedPayer uint64
	probePair     [2]uint64
	// probeClosables are on shard 0, and belong to CloseProbeAccount.
	probeClosables []uint64
	clients        sync.WaitGroup
	cancel         context.CancelFunc
	isIdle         atomic.Bool
	// generation is the greatest in any read. A node that has missed a forced recovery must not call it lost.
	generation atomic.Pointer[uint32]
	// feedCursor belongs to the client that follows the feed.
	feedCursor string
	// sealedCursor follows the last block of a sealed chain, which may have no event.
	sealedCursor string
	// absentOperations had no outcome at their last closing lookup.
	absentOperations []*api.Transfer

	mutex sync.Mutex
	// height is the greatest height in any response.
	height                                  uint64
	sent, pending, dropped, payments, holds []*api.Transfer
	cappedPayments                          []*api.Transfer
	creations                               []*api.NewAccount
	groups                                  []*linkedGroup
	// uniqueReference is the one for which creations currently race.
	uniqueReference string
	// epochs has every submitted key, with the epoch of its newest pending receipt or 0.
	epochs map[operationKey]uint64
	// progress has, by shard, the greatest start time of a new operation that is known to be ordered.
	progress  map[uint32]time.Duration
	createdAt map[operationKey]time.Duration
}

// Start creates the workload's accounts, funds them from fundingAccount and starts the clients. ctx bounds
// only that preparation.
func Start(ctx context.Context, config Config, fundingAccount uint64) (*Workload, error) {
	r, err := newRecorder(config)
	if err != nil {
		return nil, err
	}
	w := &Workload{recorder: r, epochs: map[operationKey]uint64{}, progress: map[uint32]time.Duration{}, createdAt: map[operationKey]time.Duration{}}
	var status *api.GetStatusResponse
	if err := w.retryOnAnyNode(ctx, func(node int) (err error) {
		status, err = callUnary(ctx, r, node, service.GetStatus, &api.GetStatusRequest{})
		return err
	}); err != nil {
		return nil, fmt.Errorf("read the status: %w", err)
	}
	w.record.ShardCount, w.record.Supply, w.record.OpeningVersion = uint64(len(status.Shards)), status.Supply, status.ClusterVersion
	if err := w.openAccounts(ctx); err != nil {
		return nil, fmt.Errorf("create the accounts: %w", err)
	}
	if w.record.OpeningVersion >= firstAsOfVersion {
		if err := w.openAssetAccounts(ctx); err != nil {
			return nil, fmt.Errorf("issue the asset %s: %w", secondAsset, err)
		}
	}
	if err := w.fundAccounts(ctx, fundingAccount); err != nil {
		return nil, fmt.Errorf("pay from funding account %d: %w", fundingAccount, err)
	}
	w.record.Calls = nil
	clear(w.epochs)
	if err := w.recordFirstPayment(ctx); err != nil {
		return nil, fmt.Errorf("make the first payment: %w", err)
	}
	w.startClients(status.AccountCount <= maxSampledExportAccounts)
	return w, nil
}

func (w *Workload) openAccounts(ctx context.Context) error {
	shardCount := uint32(min(w.record.ShardCount, maxShards))
	// These are the probe pair, a pair on one shard, a pair on two, scriptedPayer and probeClosables.
	shards := slices.Concat([]uint32{0, 1 % shardCount, 0, 0, 1 % shardCount, 2 % shardCount, 0}, make([]uint32, ProbeClosureCount))
	fixedCount := uint32(len(shards))
	for index := range shardCount*(1+accountsPerShard) + closableCount {
		shards = append(shards, index%shardCount)
		w.progress[index%shardCount] = 0
	}
	request := &api.CreateAccountsRequest{}
	for _, shard := range shards {
		request.Accounts = append(request.Accounts, newAccountRequest(shard))
	}
	count := len(shards)
	if w.record.OpeningVersion >= firstAsOfVersion {
		request.Accounts = append(request.Accounts, newAccountRequest(1%shardCount))
		request.Accounts[count].Code = cappedCode
		if err := w.setCappedProfile(ctx); err != nil {
			return err
		}
	}
	return w.retryOnAnyNode(ctx, func(node int) error {
		ids, err := w.createAllAccounts(ctx, node, request)
		if err == nil && len(ids) > count {
			w.record.CappedAccount = ids[count]
		}
		if err == nil {
			w.record.Accounts, w.record.Pairs = ids, [][2]uint64{{ids[0], ids[1]}, {ids[2], ids[3]}, {ids[4], ids[5]}}
			w.probePair, w.scriptedPayer, w.probeClosables = w.record.Pairs[0], ids[6], ids[7:fixedCount]
			w.markerPayers, w.accounts, w.closable = ids[fixedCount:fixedCount+shardCount], ids[fixedCount+shardCount:count-closableCount], ids[count-closableCount:count]
		}
		return err
	})
}

func (w *Workload) fundAccounts(ctx context.Context, fundingAccount uint64) error {
	for payees := range slices.Chunk(w.record.Accounts, maxCreditsPerSplit) {
		split := &api.Transfer{Id: newID(), From: fundingAccount}
		for _, account := range payees {
			split.Credits = append(split.Credits, &api.Credit{To: account, Amount: openingBalance})
		}
		receipt, err := w.resendUntilOrdered(ctx, split)
		if err != nil {
			return err
		}
		if receipt.Status != api.Status_STATUS_FINAL {
			return fmt.Errorf("the receipt is {%v}, expected STATUS_FINAL", receipt)
		}
	}
	w.record.Accounts = slices.Concat(w.record.Accounts, w.record.AssetAccounts)
	err := w.settleAccounts(ctx)
	w.record.OpeningHeight = w.height
	return err
}

func (w *Workload) startClients(samplesSupply bool) {
	var ctx context.Context
	ctx, w.cancel = context.WithCancel(context.Background())
	startClient := func(maxInterval time.Duration, step func(ctx context.Context)) {
		w.clients.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(rand.N(maxInterval)) {
				if w.isIdle.Load() {
					continue
				}
				stepContext, cancel := context.WithTimeout(ctx, drawElement(callTimeouts))
				step(stepContext)
				cancel()
			}
		})
	}
	for index := range max(minClientCount, len(w.nodes)) {
		node := index % len(w.nodes)
		startClient(maxCallInterval, func(ctx context.Context) { w.runWrite(ctx, node) })
		startClient(maxCallInterval, func(ctx context.Context) { w.runRead(ctx, node) })
	}
	for shard := range uint32(min(w.record.ShardCount, maxShards)) {
		for node := range w.nodes {
			startClient(maxSampleInterval, func(context.Context) { w.measureProgress(ctx, node, shard) })
		}
	}
	for _, pair := range w.record.Pairs[1:] {
		for range writersPerPair {
			startClient(maxCallInterval, func(context.Context) {
				payer := rand.IntN(2)
				_, _ = w.resendUntilOrdered(ctx, &api.Transfer{Id: newID(), From: pair[payer], To: pair[1-payer], Amount: drawAmount()})
			})
		}
		for range readersPerPair {
			startClient(maxCallInterval, func(ctx context.Context) {
				_, _ = w.getAccounts(ctx, w.drawNode(), &api.GetAccountsRequest{Ids: pair[:]})
			})
		}
	}
	startClient(maxCallInterval, func(ctx context.Context) { _ = w.followFeed(ctx, w.drawNode(), &w.feedCursor, false) })
	for _, read := range []func(context.Context, int){w.readStatus, w.findRandomHeight, w.readTransferEvidence, w.readBalanceEvidence, w.listHolds, w.searchPayment} {
		startClient(maxSampleInterval, func(ctx context.Context) { read(ctx, w.drawNode()) })
	}
	if samplesSupply && len(w.record.AssetAccounts) > 0 {
		startClient(maxSampleInterval, func(ctx context.Context) { w.readTotals(ctx, w.drawNode()) })
	}
	if samplesSupply {
		startClient(maxSampleInterval, func(ctx context.Context) { _ = w.sumBalances(ctx, w.drawNode(), w.drawHeight()) })
	}
}

// SetIdle suspends or resumes the clients. Each completes its current step.
func (w *Workload) SetIdle(isIdle bool) { w.isIdle.Store(isIdle) }

// Stop cancels the open calls, waits for the clients and returns the record. It may be called repeatedly.
func (w *Workload) Stop() *Record {
	w.stopClients()
	w.closeConnections()
	return w.record
}

func (w *Workload) stopClients() {
	w.cancel()
	w.clients.Wait()
}

// measureProgress waits for the outcome of one new payment, however long that takes.
func (w *Workload) measureProgress(ctx context.Context, node int, shard uint32) {
	start, payer := w.GetTime(), w.accounts[shard]
	payment := &api.Transfer{Id: newID(), From: payer, To: w.drawPayee(payer), Amount: drawAmount()}
	for ctx = withoutAttemptTimeout(ctx); ctx.Err() == nil; time.Sleep(retryInterval) {
		if receipt, _ := w.SubmitTransfer(ctx, node, api.Wait_WAIT_FINAL, payment); isOrdered(receipt.Status) {
			w.mutex.Lock()
			w.progress[shard] = max(w.progress[shard], start)
			w.mutex.Unlock()
			return
		}
	}
}

// ListStalledShards returns the workload's shards on which no operation that was first sent after since is
// known to be ordered.
func (w *Workload) ListStalledShards(since time.Duration) (shards []uint32) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for shard, start := range w.progress {
		if start <= since {
			shards = append(shards, shard)
		}
	}
	slices.Sort(shards)
	return shards
}

// drawHeight returns a height that is known to be ordered: the newest, a recent one or any.
func (w *Workload) drawHeight() uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	span := w.height - w.record.OpeningHeight
	return w.height - rand.N(1+min(span, drawElement([]uint64{0, 10, span})))
}

// drawRecent returns one of the newest elements of a list that w.mutex guards, or nil.
func drawRecent[T any](w *Workload, list *[]*T) *T {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(*list) == 0 {
		return nil
	}
	return drawElement((*list)[max(0, len(*list)-1-rand.IntN(recentCount)):])
}

func drawElement[T any](list []T) T { return list[rand.IntN(len(list))] }

func drawAmount() uint64 { return 1 + rand.Uint64N(maxAmount) }
