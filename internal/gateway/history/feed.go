package history

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// feedPollInterval is the delay with which a feed notices new blocks, and so also batches them.
	feedPollInterval      = 20 * time.Millisecond
	feedHeartbeatInterval = time.Second
	// maxFeedRecords is about the number of blocks at peak load whose bodies one step can hold.
	maxFeedRecords     = 128
	filterElementBytes = 48
)

// feed is one stream of WatchTransfers. It pulls ordered blocks from the orderers' and replicas' logs
// at the pace of its reader, so nothing is queued for a slow one.
type feed struct {
	service *Service
	stream  pollardv1connect.LedgerServiceWatchTransfersServerStream
	filter  *eventFilter
	// Every event up to height has been sent or is in unsent. chainHash is that of height.
	height    block.Height
	chainHash block.Hash
	unsent    eventList
	sentAt    time.Time
	// callerNames are those of namesConfig.
	callerNames convert.CallerNames
	namesConfig *wire.Config
}

// WatchTransfers implements LedgerService.
func (s *Service) WatchTransfers(ctx context.Context, request *pollardv1.WatchTransfersRequest, stream pollardv1connect.LedgerServiceWatchTransfersServerStream) error {
	filter, err := newEventFilter(request, s.ledger.ShardCount)
	if err != nil {
		return err
	}
	// The filter stays, so the reservation of the request must outlast ReleaseData.
	filterBytes := (len(request.GetAccounts()) + len(request.GetShards())) * filterElementBytes
	admission.AdjustMemory(ctx, filterBytes)
	defer admission.AdjustMemory(ctx, -filterBytes)
	admission.ReleaseData(ctx)
	f := &feed{service: s, stream: stream, filter: filter}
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
	switch {
	case request.GetCursor() != "":
		f.height, f.chainHash, err = f.service.resolveCursor(ctx, request.GetCursor())
		return err
	case request.FromHeight != nil:
		f.height = block.Height(max(request.GetFromHeight(), 1) - 1)
		if err := f.service.ledger.CheckGeneration(ctx, request.Generation, uint64(f.height)); err != nil {
			return err
		}
		_, err = f.service.ledger.ReachHeight(ctx, fmt.Sprintf("fromHeight %d leaves a gap: height", request.GetFromHeight()), uint64(f.height))
	default:
		f.height, err = f.service.ledger.ReadCurrentHeight(ctx)
	}
	if err != nil {
		return err
	}
	if _, err := f.service.limitToSurviving(ctx, f.height+1, f.height+1); err != nil {
		return err
	}
	f.chainHash, err = f.service.readChainHash(ctx, f.height)
	if connect.CodeOf(err) == connect.CodeDataLoss {
		// No cursor can name a lost height, so the first response has the next block.
		return f.sendBlocks(ctx, f.height+1)
	}
	return err
}

// catchUp sends the events up to the node's height, or a heartbeat if one is due.
func (f *feed) catchUp(ctx context.Context) error {
	for target := f.service.ledger.Chain.View().Height; f.height < target; {
		err := f.sendBlocks(ctx, min(target, f.height+maxFeedRecords))
		admission.ReleaseData(ctx)
		if admission.IsMemoryError(err) {
			err = admission.WaitAfterRefusal(ctx)
		}
		if err != nil {
			return err
		}
	}
	if !f.isHeartbeatDue() {
		return nil
	}
	// A node that is cut off from the orderers ends the stream, so that the caller moves to another.
	if _, err := f.service.ledger.ReadCurrentHeight(ctx); err != nil {
		return err
	}
	return f.flush()
}

func (f *feed) isHeartbeatDue() bool { return time.Since(f.sentAt) >= feedHeartbeatInterval }

// sendBlocks sends the events of at least one block, and at most of those up to last.
func (f *feed) sendBlocks(ctx context.Context, last block.Height) error {
	last, err := f.service.limitToSurviving(ctx, f.height+1, last)
	if err != nil {
		return err
	}
	records, err := f.service.readRecords(ctx, f.height+1, last, false)
	if err != nil {
		return err
	}
	bodies, err := f.service.readBodies(ctx, records)
	if err != nil {
		return err
	}
	for index, body := range bodies {
		if err := f.addBlock(ctx, &records[index].Entry, body); err != nil {
			return err
		}
	}
	if len(f.unsent.events) > 0 || f.isHeartbeatDue() {
		return f.flush()
	}
	return nil
}

// addBlock keeps a response within an event weight of block.MaxWeight, unless one block alone has more.
func (f *feed) addBlock(ctx context.Context, entry *block.Entry, encodedBody []byte) error {
	list, err := f.listEvents(ctx, entry, encodedBody)
	if err != nil {
		return err
	}
	if entry.Header.Closures != "" && slices.ContainsFunc(list.events, isClosure) {
		if err := f.waitForLeaders(ctx, func(ctx context.Context) bool { return f.service.ledger.WaitForLeaders(ctx, entry.Height) }); err != nil {
			return err
		}
	}
	// The feed may have started above the closure, or its filter may omit that.
	if accounts := listClosureFailureAccounts(list.events); len(accounts) > 0 {
		if err := f.waitForLeaders(ctx, func(ctx context.Context) bool { return f.service.ledger.ConfirmClosures(ctx, accounts...) == nil }); err != nil {
			return err
		}
	}
	// A consumer that stops at a loss continues from its first height, and so must have got all earlier events.
	if f.unsent.weight+list.weight > block.MaxWeight || len(f.unsent.events) > 0 && list.startsWithLoss() {
		if err := f.flush(); err != nil {
			return err
		}
	}
	f.unsent.appendList(list)
	f.height, f.chainHash = entry.Height, entry.ChainHash
	return nil
}

// listEvents decodes a block a second time if it has timeouts of escrows, so that it holds no slot while it reads their members.
func (f *feed) listEvents(ctx context.Context, entry *block.Entry, encodedBody []byte) (eventList, error) {
	members := new(expiredMembers)
	for {
		release, err := admission.AcquireSlot(ctx)
		if err != nil {
			return eventList{}, err
		}
		list, err := decodeEvents(entry, encodedBody, f.filter, f.getCallerNames(), members)
		release()
		if err != nil || !members.needsRead() {
			return list, err
		}
		list.releaseEvents()
		if err := members.readFundings(ctx, f.service.ledger); err != nil {
			return eventList{}, err
		}
	}
}

func isClosure(event *pollardv1.TransferEvent) bool {
	return event.GetTransfer().GetKind() == pollardv1.Kind_KIND_CLOSE_ACCOUNT
}

// listClosureFailureAccounts returns the payer and the payee of each event that was rejected because one of them is closed.
func listClosureFailureAccounts(events []*pollardv1.TransferEvent) (accounts []block.AccountID) {
	for _, event := range events {
		if event.GetStatus() == pollardv1.Status_STATUS_REJECTED && event.GetReason() == block.ResultAccountClosed.String() {
			accounts = append(accounts, block.AccountID(event.GetTransfer().GetFrom()), block.AccountID(event.GetTransfer().GetTo()))
		}
	}
	return slices.DeleteFunc(accounts, func(account block.AccountID) bool { return account == 0 })
}

// waitForLeaders sends the earlier events and heartbeats until an attempt of confirmClosures succeeds.
func (f *feed) waitForLeaders(ctx context.Context, confirmClosures func(context.Context) bool) error {
	for {
		attemptContext, cancel := context.WithTimeout(ctx, feedHeartbeatInterval)
		isConfirmed := confirmClosures(attemptContext)
		if !isConfirmed {
			<-attemptContext.Done()
		}
		cancel()
		if isConfirmed || ctx.Err() != nil {
			return ctx.Err()
		}
		if err := f.flush(); err != nil {
			return err
		}
	}
}

func (f *feed) flush() error {
	cursor := newFeedCursor(f.service.ledger.Chain.View(), f.height, f.chainHash)
	err := f.stream.Send(&pollardv1.WatchTransfersResponse{Events: f.unsent.events, Cursor: cursor.String(), Generation: f.service.ledger.GetGeneration()})
	f.unsent.releaseEvents()
	f.sentAt = time.Now()
	return err
}

// getCallerNames covers every block that the node has seen.
func (f *feed) getCallerNames() convert.CallerNames {
	if config := f.service.ledger.GetConfig(); config != f.namesConfig {
		f.namesConfig, f.callerNames = config, chain.ListCallerNames(config)
	}
	return f.callerNames
}
