package orderer

import (
	"fmt"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/wire"
)

const (
	// maxChainBacklog limits the records that wait for the disk. At the limit, applying pauses.
	maxChainBacklog   = 4096
	maxRunningQueries = 64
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

// chainWrite is a record to store or, without one, a request for an fsync.
type chainWrite struct {
	record         *wire.ChainRecord
	completeHeight block.Height
}

// chainWriter stores the chain's records. Finality does not wait for it: a restart rewrites the records
// after the checkpoint from the log.
type chainWriter struct {
	writer writeQueue[chainWrite]
	// completeHeight is the height up to which no record is missing, counting queued writes.
	completeHeight block.Height
	// backfill is set until the records up to the last installed state are known to lead to its chain hash.
	backfill       *backfill
	runningQueries int
}

// resetTip notes that the state was replaced by one whose chain ends at tip.
func (c *chainWriter) resetTip(tip chainTip) {
	c.completeHeight, c.backfill = min(c.completeHeight, tip.height), &backfill{target: tip}
}

func (c *chainWriter) isBacklogFull() bool { return len(c.writer.items) >= maxChainBacklog }

func (c *chainWriter) queueRecord(record *wire.ChainRecord, height block.Height) {
	if c.backfill == nil || height <= c.backfill.target.height {
		c.completeHeight = height
	}
	c.writer.items = append(c.writer.items, chainWrite{record, c.completeHeight})
}

func (c *chainWriter) queueSync() {
	c.writer.items = append(c.writer.items, chainWrite{completeHeight: c.completeHeight})
}

// runWhenChainWritten runs callback once all queued writes are visible to reads.
func (m *member) runWhenChainWritten(callback func()) {
	m.chain.writer.callbacks = append(m.chain.writer.callbacks, callback)
	m.startChainWrite()
}

func (m *member) startChainWrite() {
	m.chain.writer.startWrite(m, func(writes []chainWrite) error {
		records := make([]*wire.ChainRecord, 0, len(writes))
		for _, write := range writes {
			if write.record != nil {
				records = append(records, write.record)
			}
		}
		return m.storage.Chain.Write(records, writes[len(writes)-1].completeHeight, len(records) < len(writes))
	}, m.metrics.chainWriteSeconds)
}

// runQuery reads the stored chain off the loop.
func (m *member) runQuery(query *wire.ChainQuery, done func(*wire.ChainReply)) {
	m.chain.runningQueries++
	m.runWhenChainWritten(func() {
		var reply *wire.ChainReply
		var err error
		m.loop.Go(func() { reply, err = m.storage.Chain.Query(query) }, func() {
			if m.chain.runningQueries--; err != nil {
				m.fail(err)
				return
			}
			done(reply)
		})
	})
}

// handleChainQuery answers a node only from a complete chain. An orderer gets whatever records are stored,
// since it verifies them.
func (m *member) handleChainQuery(from wire.Peer, query *wire.ChainQuery) {
	var refusal string
	isNode := from.Role == wire.RoleNode
	switch height := uint64(m.machine.state.Height); {
	case m.chain.runningQueries >= maxRunningQueries:
		refusal = fmt.Sprintf("%d queries are running", maxRunningQueries)
	case query.GetMaxHeight() > height:
		refusal = fmt.Sprintf("it is at height %d, below %d", height, query.GetMaxHeight())
	case isNode && m.chain.backfill != nil:
		refusal = fmt.Sprintf("it has copied the chain only up to height %d", m.chain.completeHeight)
	case !isNode && m.getServingTerm() == 0:
		refusal = "no leader has confirmed its chain"
	default:
		m.runQuery(query, func(reply *wire.ChainReply) { m.network.SendBulk(from.Name, reply) })
		return
	}
	m.network.Send(from.Name, &wire.ChainReply{RequestId: query.GetRequestId(), Error: refusal})
}
