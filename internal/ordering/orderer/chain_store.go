package orderer

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/storage"
	"github.com/pollard-pay/pollard/internal/platform/groupcommit"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// maxChainBacklog limits the records that wait for the disk. At the limit, applying pauses.
	maxChainBacklog   = 4096
	maxRunningQueries = 64
	// chainSyncTicks (1 s) bounds how long a record stays unsynced, so that the next start can compare its replay with it.
	chainSyncTicks = 5 * backgroundTicks
)

// chainTip is a height and its chain hash.
type chainTip struct {
	height block.Height
	hash   block.Hash
}

// appendRecord advances the tip to record, which must extend it.
func (t *chainTip) appendRecord(record *wire.ChainRecord) error {
	entry, err := block.DecodeEntry(record.GetEntry())
	if err != nil {
		return err
	}
	next := chainTip{t.height + 1, block.ExtendChainHash(t.hash, t.height+1, entry.Timestamp, entry.Header.Hash())}
	if next != (chainTip{entry.Height, entry.ChainHash}) {
		return fmt.Errorf("chain record has height %d and chain hash %s, expected %d and %s", entry.Height, entry.ChainHash, next.height, next.hash)
	}
	*t = next
	return nil
}

// chainStore writes and reads the chain's records. Finality does not wait for it: a restart rewrites the records
// after the checkpoint from the log.
type chainStore struct {
	*environment
	storage   *storage.Chain
	committer *groupcommit.Committer
	// queued, configResult and needsSync describe the next write.
	queued       []*wire.ChainRecord
	configResult *wire.ConfigResult
	needsSync    bool
	// isDirty is set while a change waits for a synced write to start. syncedHeight is the completeHeight of the last one.
	isDirty      bool
	syncedHeight block.Height
	// installCount counts the snapshots that have replaced the state, but not yet the stored log.
	installCount int
	// base precedes the first record that is kept. isDeleting is set until the storage knows it.
	base       chainTip
	isDeleting bool
	// completeHeight is the height up to which no record above base is missing, counting queued ones.
	completeHeight block.Height
	// unverifiedTip is set until the records up to the last installed state are known to lead to its chain hash. A
	// backfill clears it. lastTip is the state's.
	unverifiedTip     *chainTip
	lastTip           chainTip
	runningQueryCount int
}

func newChainStore(env *environment, stored *storage.Chain, chainID block.Hash) (*chainStore, error) {
	completeHeight, err := stored.LoadCompleteHeight()
	expired, expiryErr := stored.LoadExpiry()
	c := &chainStore{environment: env, storage: stored, completeHeight: completeHeight, syncedHeight: completeHeight, base: getColdBase(expired, chainID)}
	c.committer = groupcommit.New(c.startWrite)
	return c, cmp.Or(err, expiryErr)
}

// resetTip notes that the state was replaced by one whose chain ends at tip.
func (c *chainStore) resetTip(tip chainTip) {
	c.completeHeight, c.unverifiedTip, c.lastTip = min(c.completeHeight, tip.height), &tip, tip
}

func (c *chainStore) isBacklogFull() bool { return len(c.queued) >= maxChainBacklog }

func (c *chainStore) queueRecord(record *wire.ChainRecord, tip chainTip) {
	if c.unverifiedTip == nil || tip.height <= c.unverifiedTip.height {
		c.completeHeight = tip.height
	}
	c.queued, c.isDirty = append(c.queued, record), true
	if tip.height > c.lastTip.height {
		c.lastTip = tip
	}
}

// writeConfigResult stores the outcome of a configuration change at once, since no record may follow that shows it.
func (c *chainStore) writeConfigResult(result *wire.ConfigResult) {
	c.configResult = result
	c.runWhenDurable(func() {})
}

// restartCopy makes the backfill copy the chain again from the start. The stored records stay until they are overwritten,
// so peers with other gaps can still copy them.
func (c *chainStore) restartCopy(cause error) {
	c.logger.Warn("copying the chain again because the stored records do not lead to the state", "cause", cause)
	c.completeHeight, c.unverifiedTip = 0, new(c.lastTip)
	c.runWhenDurable(func() {})
}

// countMissingRecords counts a copied record until it is durable, since the log cannot supply it again.
func (c *chainStore) countMissingRecords() block.Height {
	if c.unverifiedTip == nil {
		return 0
	}
	return c.lastTip.height - min(c.completeHeight, c.syncedHeight)
}

// runWhenDurable runs callback once all queued records are durable.
func (c *chainStore) runWhenDurable(callback func()) {
	c.needsSync = true
	c.committer.Commit(callback)
}

func (c *chainStore) tick() {
	if c.tickCount%chainSyncTicks == 0 && c.isDirty {
		c.needsSync = true
	}
	if c.tickCount%backgroundTicks == 0 && c.committer.CountWaiting() == 0 {
		c.committer.Commit(func() {})
	}
}

// startWrite is the committer's write function. Without needsSync, a write only makes records visible to queries.
func (c *chainStore) startWrite(done func()) {
	records, needsSync, completeHeight, startTime := c.queued, c.needsSync, c.completeHeight, c.loop.Now()
	if len(records) == 0 && !needsSync {
		done()
		return
	}
	configResult := c.configResult
	c.queued, c.configResult, c.needsSync, c.isDirty = nil, nil, false, c.isDirty && !needsSync
	c.runOffLoop(func() error {
		if configResult != nil {
			if err := c.storage.WriteConfigResult(configResult); err != nil {
				return err
			}
		}
		return c.storage.Write(records, completeHeight, needsSync)
	}, func() {
		c.metrics.chainWriteSeconds.Observe(c.loop.Now().Sub(startTime).Seconds())
		if needsSync {
			c.syncedHeight = completeHeight
		}
		done()
	})
}

// runQuery reads the stored chain off the loop. A failed read gives a refusal.
func (c *chainStore) runQuery(query *wire.ChainQuery, done func(*wire.ChainReply)) {
	c.runningQueryCount++
	c.committer.Commit(func() {
		var reply *wire.ChainReply
		var err error
		c.loop.Go(func() { reply, err = c.storage.Query(query) }, func() {
			c.runningQueryCount--
			if err != nil {
				c.handleReadError(err, func() error {
					_, err := c.storage.Query(query)
					return err
				})
				reply = &wire.ChainReply{RequestId: query.GetRequestId(), Error: err.Error()}
			}
			done(reply)
		})
	})
}

// loadEntry passes an error to done if the read fails or the record of height is not stored.
func (c *chainStore) loadEntry(height block.Height, done func(block.Entry, error)) {
	c.runQuery(&wire.ChainQuery{From: uint64(height), MaxHeight: uint64(height), Limit: 1}, func(reply *wire.ChainReply) {
		var encoded []byte
		for _, record := range reply.GetRecords() {
			encoded = record.GetEntry()
		}
		done(block.DecodeEntry(encoded))
	})
}

// handleReadError starts the repair that cause calls for. A lack of descriptors or memory needs none.
func (c *chainStore) handleReadError(cause error, repeatRead func() error) {
	switch {
	case errors.Is(cause, storage.ErrGap):
		c.restartCopy(cause)
	case !errors.Is(cause, storage.ErrCorrupt):
		c.logger.Warn("a read of the stored chain has failed", "error", cause)
	case !c.isTransientReadError(cause):
		c.fail(cause)
	default:
		c.retryRead(repeatRead)
	}
}

// handleQuery answers a node only from a complete chain. An orderer gets whatever records are stored, since it
// verifies them. refusal, unless empty, is a reason not to answer.
func (c *chainStore) handleQuery(from wire.Peer, query *wire.ChainQuery, refusal string) {
	switch {
	case query.GetIsProbe():
		c.network.SendBulk(from.Name, &wire.ChainReply{RequestId: query.GetRequestId(), Error: "no reply"})
		return
	case c.runningQueryCount >= maxRunningQueries:
		refusal = fmt.Sprintf("%d queries are running", maxRunningQueries)
	case query.GetMaxHeight() > uint64(c.lastTip.height):
		refusal = fmt.Sprintf("it is at height %d, below %d", c.lastTip.height, query.GetMaxHeight())
	case from.Role == wire.RoleNode && c.unverifiedTip != nil:
		refusal = fmt.Sprintf("it has copied the chain only up to height %d", c.completeHeight)
	case refusal == "":
		c.runQuery(query, func(reply *wire.ChainReply) { c.network.SendBulk(from.Name, reply) })
		return
	}
	c.network.Send(from.Name, &wire.ChainReply{RequestId: query.GetRequestId(), Error: refusal})
}
