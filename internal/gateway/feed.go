package gateway

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/query"
)

const (
	// feedPollInterval is the delay with which a feed notices new blocks, and so also batches them.
	feedPollInterval      = 20 * time.Millisecond
	feedHeartbeatInterval = time.Second
	// cursorFormat has a version, the last reported height and a prefix of its chain hash. With the hash,
	// a cursor is refused by another chain, and by a restored cluster that has lost that height.
	cursorFormat    = "v1-%d-%x"
	cursorHashBytes = 8
)

// feed is one stream of WatchTransfers. It pulls ordered blocks from the orderers' and replicas' logs
// at the pace of its reader, so nothing is queued for a slow one.
type feed struct {
	gateway *Gateway
	stream  pollardv1connect.LedgerServiceWatchTransfersServerStream
	filter  *eventFilter
	// Every event up to height has been sent or is in events. chainHash is that of height.
	height    block.Height
	chainHash block.Hash
	events    []*pollardv1.TransferEvent
	weight    int // of events
	sentAt    time.Time
}

// WatchTransfers implements LedgerService.
func (g *Gateway) WatchTransfers(ctx context.Context, request *pollardv1.WatchTransfersRequest, stream pollardv1connect.LedgerServiceWatchTransfersServerStream) error {
	filter, err := newEventFilter(request, g.shardCount)
	if err != nil {
		return err
	}
	f := &feed{gateway: g, stream: stream, filter: filter}
	if err := f.seekStart(ctx, request); err != nil {
		return err
	}
	if err := f.flush(); err != nil {
		return err
	}
	ticker := time.NewTicker(feedPollInterval)
	defer ticker.Stop()
	for {
		if err := f.catchUp(ctx); err != nil {
			return err
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (f *feed) seekStart(ctx context.Context, request *pollardv1.WatchTransfersRequest) (err error) {
	cursor := request.GetCursor()
	switch {
	case cursor != "":
		if _, err := fmt.Sscanf(cursor, cursorFormat, &f.height, new([]byte)); err != nil {
			return connect.Errorf(connect.CodeInvalidArgument, "cursor %.*q is malformed", maxQuotedBytes, cursor)
		}
		_, err = f.gateway.reachHeight(ctx, "the cursor's height", uint64(f.height))
	case request.FromHeight != nil:
		f.height = block.Height(max(request.GetFromHeight(), 1) - 1)
		_, err = f.gateway.reachHeight(ctx, fmt.Sprintf("fromHeight %d leaves a gap: height", request.GetFromHeight()), uint64(f.height))
	default:
		f.height, err = f.gateway.readCurrentHeight(ctx)
	}
	if err != nil {
		return err
	}
	if f.chainHash, err = f.gateway.readChainHash(ctx, f.height); err != nil {
		return err
	}
	if cursor != "" && cursor != f.formatCursor() {
		return connect.Errorf(connect.CodeInvalidArgument, "cursor %.*q does not belong to this chain, whose height %d has chain hash %s",
			maxQuotedBytes, cursor, f.height, f.chainHash)
	}
	return nil
}

func (f *feed) formatCursor() string {
	return fmt.Sprintf(cursorFormat, f.height, f.chainHash[:cursorHashBytes])
}

// catchUp sends the events up to the node's height, or a heartbeat if one is due.
func (f *feed) catchUp(ctx context.Context) error {
	for target := f.gateway.chain.View().Height; f.height < target; {
		if err := f.sendBlocks(ctx, min(target, f.height+query.MaxBodiesCount)); err != nil {
			return err
		}
	}
	if !f.isHeartbeatDue() {
		return nil
	}
	// A node that is cut off from the orderers ends the stream, so that the caller moves to another.
	if _, err := f.gateway.readCurrentHeight(ctx); err != nil {
		return err
	}
	return f.flush()
}

func (f *feed) isHeartbeatDue() bool { return time.Since(f.sentAt) >= feedHeartbeatInterval }

func (f *feed) sendBlocks(ctx context.Context, last block.Height) error {
	records, err := f.gateway.readRecords(ctx, f.height+1, last, false)
	if err != nil {
		return err
	}
	for len(records) > 0 {
		bodies, err := f.gateway.readBodies(ctx, records)
		if err != nil {
			return err
		}
		for index, body := range bodies {
			if err := f.addBlock(&records[index].Entry, body); err != nil {
				return err
			}
		}
		records = records[len(bodies):]
		if len(f.events) > 0 || f.isHeartbeatDue() {
			if err := f.flush(); err != nil {
				return err
			}
		}
	}
	return nil
}

// addBlock keeps a response within the weight of one full block, and so under 4 MiB.
func (f *feed) addBlock(entry *block.Entry, encodedBody []byte) error {
	body, err := block.DecodeBody(encodedBody)
	if err != nil {
		return err
	}
	events, weight := buildEvents(entry, body, f.filter)
	if f.weight+weight > block.MaxWeight {
		if err := f.flush(); err != nil {
			return err
		}
	}
	f.events, f.weight = append(f.events, events...), f.weight+weight
	f.height, f.chainHash = entry.Height, entry.ChainHash
	return nil
}

func (f *feed) flush() error {
	err := f.stream.Send(&pollardv1.WatchTransfersResponse{Events: f.events, Cursor: f.formatCursor()})
	f.events, f.weight, f.sentAt = nil, 0, time.Now()
	return err
}
