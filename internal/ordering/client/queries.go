package client

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// queryRetryInterval is the wait for one orderer, after which the next one is asked too.
	queryRetryInterval = 200 * time.Millisecond
	// queryRefusalDelay is the wait after a refusal. An orderer refuses until it has the node's height.
	queryRefusalDelay = 5 * time.Millisecond
	queryTimeout      = 3 * time.Second
	// catchUpTimeout replaces queryTimeout while a replica waits for the entries of a running orderer.
	catchUpTimeout = 10 * time.Second
)

// ChainRecord is an ordered header and the proof that covers it.
type ChainRecord struct {
	Entry block.Entry
	Proof []byte
	// Config is the configuration under which the block was ordered, if the previous block had another.
	Config *wire.Config
}

type query struct {
	message      *wire.ChainQuery
	view         *chain.View
	startTime    time.Time
	ordererIndex int
	lastError    string
	cancelRetry  func()
	done         func(*wire.ChainReply, error)
	// emptySenders have none of the requested entries of a shard.
	emptySenders []*orderer
	// maxStepDelay is the highest step delay under which the query has waited. Its timeout must cover those waits.
	maxStepDelay detector.StepDelay
}

// checkPage returns an error if reply ends before both its limit and the view's chain, as one from a damaged orderer may.
// A shard's entries are empty if the first has expired, which the node believes once a majority says so.
func (q *query) checkPage(sender *orderer, reply *wire.ChainReply) error {
	count, last := len(reply.GetRecords()), uint64(q.view.Height)
	switch shard := int(q.message.GetShard()); {
	case reply.GetError() != "":
		return errors.New(reply.GetError())
	case q.message.GetKind() == wire.ChainQuery_KIND_TIMESTAMP || reply.GetIsTruncated() || count >= int(q.message.GetLimit()):
		return nil
	case q.message.GetKind() == wire.ChainQuery_KIND_SHARD:
		tip, coldHeight := &q.view.Shards[shard], chain.GetColdHeight(q.view.Config)
		last = uint64(tip.Number)
		if count == 0 && coldHeight > 0 && !slices.Contains(q.emptySenders, sender) {
			q.emptySenders = append(q.emptySenders, sender)
		}
		if tip.Height < coldHeight || len(q.emptySenders) >= chain.ComputeMajority(len(q.view.Config.GetOrderers())) {
			return nil
		}
	}
	if next := max(q.message.GetFrom(), 1) + uint64(count); next <= last {
		return fmt.Errorf("its page ends before %d, expected it to continue to %d", next, last)
	}
	return nil
}

// ListEntries returns up to limit records from height from. Like every query, it sees the chain up to
// the height of View.
func (c *Client) ListEntries(from block.Height, limit int, withProofs bool, done func([]ChainRecord, error)) {
	if view := c.View(); isCold(view, from) && limit > 0 {
		c.listColdEntries(view, from, limit, withProofs, done)
	} else {
		c.listRecords(view, &wire.ChainQuery{From: uint64(from), WithProofs: withProofs}, limit, done)
	}
}

// ListShardEntries returns up to limit entries of shard, from block number from.
func (c *Client) ListShardEntries(shard block.ShardID, from block.Number, limit int, done func([]block.Entry, error)) {
	message := &wire.ChainQuery{Kind: wire.ChainQuery_KIND_SHARD, Shard: uint32(shard), From: uint64(from)}
	c.listRecords(c.View(), message, limit, func(records []ChainRecord, err error) {
		entries := make([]block.Entry, len(records))
		for index := range records {
			entries[index] = records[index].Entry
		}
		done(entries, err)
	})
}

// FindHeight returns the newest height that was ordered at or before at, or 0.
func (c *Client) FindHeight(at block.Timestamp, done func(block.Height, error)) {
	view := c.View()
	if view != nil && uint64(at) < view.Config.GetHistory().GetColdTimestamp() {
		c.findColdHeight(view, at, done)
		return
	}
	c.listRecords(view, &wire.ChainQuery{Kind: wire.ChainQuery_KIND_TIMESTAMP, From: uint64(at)}, 1, func(records []ChainRecord, err error) {
		if len(records) == 0 {
			done(0, err)
			return
		}
		done(records[0].Entry.Height, nil)
	})
}

// listRecords runs message against the chain that ends at view.
func (c *Client) listRecords(view *chain.View, message *wire.ChainQuery, limit int, done func([]ChainRecord, error)) {
	c.loop.Post(func() {
		switch {
		case view == nil:
			done(nil, fmt.Errorf("%w: %s has not reached a leader since it started", ErrUnavailable, c.options.Name))
		case len(c.queries) >= maxPendingRequests:
			done(nil, fmt.Errorf("%w: %d queries are pending", ErrUnavailable, len(c.queries)))
		case limit <= 0 || view.Height == 0:
			done(nil, nil)
		default:
			message.Limit, message.MaxHeight, message.ChainHash = uint32(min(limit, math.MaxInt32)), uint64(view.Height), view.ChainHash[:]
			c.fetchPages(view, message, nil, done)
		}
	})
}

func appendRecords(records []ChainRecord, stored []*wire.ChainRecord) ([]ChainRecord, error) {
	for _, record := range stored {
		entry, err := block.DecodeEntry(record.GetEntry())
		if err != nil {
			return nil, err
		}
		records = append(records, ChainRecord{Entry: entry, Proof: record.GetProof(), Config: record.GetConfig()})
	}
	return records, nil
}

// fetchPages appends the answer to message to records, and continues after a truncated reply.
func (c *Client) fetchPages(view *chain.View, message *wire.ChainQuery, records []ChainRecord, done func([]ChainRecord, error)) {
	message.RequestId = c.allocateRequestID()
	pending := &query{message: message, view: view, startTime: c.loop.Now(), lastError: "no reply"}
	pending.ordererIndex = max(slices.Index(c.routes.orderers, c.stream.source), 0)
	pending.done = func(reply *wire.ChainReply, err error) {
		if err == nil {
			records, err = appendRecords(records, reply.GetRecords())
		}
		switch {
		case err != nil:
			done(nil, err)
		case !reply.GetIsTruncated() || len(reply.GetRecords()) == 0:
			done(records, nil)
		default:
			next, last := proto.CloneOf(message), &records[len(records)-1].Entry
			next.From, next.Limit = uint64(last.Height)+1, next.GetLimit()-uint32(len(reply.GetRecords()))
			if next.GetKind() == wire.ChainQuery_KIND_SHARD {
				next.From = uint64(last.Header.Number) + 1
			}
			c.fetchPages(view, next, records, done)
		}
	}
	c.queries[message.GetRequestId()] = pending
	c.sendQuery(pending, message)
}

func (c *Client) sendQuery(pending *query, message *wire.ChainQuery) {
	c.network.Send(c.routes.orderers[pending.ordererIndex].name, message)
	// The replicas of an emptied node together ask for megabytes, so a late reply may only be queued on a slow link.
	isCatchUp := pending.message.GetKind() == wire.ChainQuery_KIND_SHARD && pending.message.GetLimit() > 1
	c.scheduleQueryRetry(pending, max(queryRetryInterval, c.getMessageDelay()), isCatchUp)
}

func (c *Client) scheduleQueryRetry(pending *query, delay time.Duration, mayProbe bool) {
	pending.maxStepDelay = max(pending.maxStepDelay, c.GetStepDelay())
	pending.cancelRetry = c.loop.AfterFunc(delay, func() {
		shouldProbe, timeout := mayProbe && !c.routes.orderers[pending.ordererIndex].silence.IsSilent(), queryTimeout
		if shouldProbe {
			timeout = c.catchUpTimer.GetTimeout(catchUpTimeout)
		}
		timeout = max(pending.maxStepDelay, c.GetStepDelay()).GetTimeout(timeout, requestSteps)
		if c.loop.Now().Sub(pending.startTime) > timeout {
			if shouldProbe {
				c.catchUpTimer.Expire()
			}
			delete(c.queries, pending.message.GetRequestId())
			pending.done(nil, fmt.Errorf("%w: a chain query failed for %v: %s", ErrUnavailable, timeout, pending.lastError))
			return
		}
		if shouldProbe {
			c.sendQuery(pending, &wire.ChainQuery{RequestId: pending.message.GetRequestId(), IsProbe: true})
			return
		}
		pending.ordererIndex = (pending.ordererIndex + 1) % len(c.routes.orderers)
		c.sendQuery(pending, pending.message)
	})
}

func (c *Client) handleChainReply(sender *orderer, reply *wire.ChainReply) {
	pending := c.queries[reply.GetRequestId()]
	if pending == nil {
		return
	}
	switch refusal := pending.checkPage(sender, reply); {
	case refusal == nil:
		pending.cancelRetry()
		delete(c.queries, reply.GetRequestId())
		if len(c.queries) == 0 {
			c.catchUpTimer.Reset()
		}
		pending.done(reply, nil)
	case sender == c.routes.orderers[pending.ordererIndex]:
		pending.cancelRetry()
		pending.lastError = sender.name + ": " + refusal.Error()
		c.scheduleQueryRetry(pending, queryRefusalDelay, false)
	}
}
