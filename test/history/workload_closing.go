package history

import (
	"context"
	"fmt"
	"slices"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
)

const pageSize = 1000

// Finish stops the clients, waits until the cluster has settled every operation, and reads the reference
// history. An error means that the cluster did not heal before ctx ended; the record is then incomplete.
func (w *Workload) Finish(ctx context.Context) (*Record, error) {
	w.stopClients()
	defer w.closeConnections()
	type closingStep struct {
		name string
		run  func(context.Context) error
	}
	steps := []closingStep{
		{"look up every operation", w.settleOperations},
		{"repeat every account creation", w.settleCreations},
		{"wait until credits are consumed and holds have expired", w.settleAccounts},
		{"order the closing transfer", w.orderClosingTransfer},
		{"wait for the operations that ran after their lookup", w.settleLateOperations},
	}
	readSteps := []closingStep{
		{"list the blocks", w.readReferenceBlocks},
		{"read the feed", w.readReferenceFeed},
		{"read the closing balances", w.readClosingBalances},
	}
	if w.record.SealTime != 0 {
		steps = []closingStep{steps[0], {"read the sealed height", w.readSealedHeight}, {"find the sealed height", w.findSealedHeight}}
	}
	for _, step := range append(steps, readSteps...) {
		if err := step.run(ctx); err != nil {
			return w.record, fmt.Errorf("%s: %w", step.name, err)
		}
	}
	w.record.IsComplete = true
	return w.record, nil
}

// ExpectSeal must precede a seal of the chain. That orders no further operation, so Finish then only reads.
func (w *Workload) ExpectSeal() { w.record.SealTime = w.GetTime() }

func (w *Workload) readSealedHeight(ctx context.Context) error {
	return w.retryOnAnyNode(ctx, func(node int) error {
		response, err := w.getAccounts(ctx, node, &api.GetAccountsRequest{Ids: w.record.Accounts})
		if err != nil {
			return err
		}
		w.record.ClosingHeight = response.GetHeight()
		stream, err := w.nodes[node].WatchTransfers(ctx, &api.WatchTransfersRequest{FromHeight: new(response.GetHeight() + 1)})
		if err != nil {
			return err
		}
		defer stream.Close()
		first, err := stream.Receive()
		w.sealedCursor = first.GetCursor()
		return err
	})
}

// findSealedHeight asks for the height at the time of the last block, right after its node has confirmed its view.
func (w *Workload) findSealedHeight(ctx context.Context) error {
	return w.retryOnAnyNode(ctx, func(node int) error {
		if _, err := w.getAccounts(ctx, node, &api.GetAccountsRequest{Ids: w.record.Accounts}); err != nil {
			return err
		}
		list, err := callUnary(ctx, w.recorder, node, service.ListBlocks, &api.ListBlocksRequest{FromHeight: w.record.ClosingHeight, Limit: 1})
		if len(list.GetBlocks()) == 0 {
			return fmt.Errorf("no block at height %d (error: %v)", w.record.ClosingHeight, err)
		}
		request := &api.FindHeightRequest{Time: list.Blocks[0].OrderedAt}
		call := w.beginCall(node, request)
		call.IsReference = true
		response, err := w.nodes[node].FindHeight(ctx, request)
		w.endCall(call, response, err)
		return err
	})
}

// isSettled reports whether this cluster can say no more than receipt. After a seal, only the restored cluster can end an escrow.
func (w *Workload) isSettled(receipt *api.Receipt) bool {
	return isOrdered(receipt.Status) || receipt.Status == api.Status_STATUS_DROPPED || receipt.Status == api.Status_STATUS_NOT_FOUND ||
		w.record.SealTime != 0 && isInEscrow(receipt)
}

func (w *Workload) settleOperations(ctx context.Context) error {
	var unsettled []*api.Transfer
	for key := range w.epochs {
		unsettled = append(unsettled, &api.Transfer{Id: key.id, From: key.from})
	}
	_, err := w.waitUntilSettled(ctx, unsettled)
	return err
}

// settleLateOperations moves the closing height past the operations that had not run at their lookup. A cancelled call may
// still run, and can then fund an escrow that stays open until its deadline.
func (w *Workload) settleLateOperations(ctx context.Context) error {
	for {
		lastHeight, err := w.waitUntilSettled(ctx, w.absentOperations)
		if err != nil || lastHeight <= w.record.ClosingHeight {
			return err
		}
		if err := w.settleAccounts(ctx); err != nil {
			return err
		}
		if err := w.orderClosingTransfer(ctx); err != nil {
			return err
		}
	}
}

// waitUntilSettled returns the greatest height of the outcomes of unsettled, and sets absentOperations to those without one.
func (w *Workload) waitUntilSettled(ctx context.Context, unsettled []*api.Transfer) (lastHeight uint64, err error) {
	w.absentOperations = nil
	err = w.retryOnAnyNode(ctx, func(node int) error {
		for len(unsettled) > 0 {
			page := unsettled[:min(len(unsettled), pageSize)]
			receipts, err := w.lookUpTransfers(ctx, node, page)
			if err != nil {
				return err
			}
			// Only the open operations are looked up again, since a slow cluster may never answer a whole page in time.
			for index, receipt := range receipts {
				switch {
				case !w.isSettled(receipt):
					unsettled, err = append(unsettled, page[index]), fmt.Errorf("receipt {%v} is not settled", receipt)
				case isOrdered(receipt.Status):
					lastHeight = max(lastHeight, receipt.Height)
				default:
					w.absentOperations = append(w.absentOperations, page[index])
				}
			}
			unsettled = unsettled[len(page):]
			if err != nil {
				return err
			}
		}
		return nil
	})
	return lastHeight, err
}

func (w *Workload) settleCreations(ctx context.Context) error {
	for page := range slices.Chunk(w.creations, pageSize) {
		if err := w.retryOnAnyNode(ctx, func(node int) error {
			_, err := w.createAllAccounts(ctx, node, &api.CreateAccountsRequest{Accounts: page})
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

func (w *Workload) settleAccounts(ctx context.Context) error {
	return w.retryOnAnyNode(ctx, func(node int) error {
		response, err := w.getAccounts(ctx, node, &api.GetAccountsRequest{Ids: w.record.Accounts})
		for _, account := range response.GetAccounts() {
			if account.Incoming != 0 || account.Held != 0 {
				return fmt.Errorf("account {%v} has incoming or held money at height %d", account, response.Height)
			}
		}
		return err
	})
}

func (w *Workload) orderClosingTransfer(ctx context.Context) error {
	receipt, err := w.resendUntilOrdered(ctx, &api.Transfer{Id: newID(), From: w.accounts[1], To: w.accounts[0], Amount: 1})
	w.record.ClosingHeight = receipt.GetHeight()
	return err
}

func (w *Workload) readReferenceBlocks(ctx context.Context) error {
	nextHeight := w.record.OpeningHeight
	return w.retryOnAnyNode(ctx, func(node int) error {
		for nextHeight <= w.record.ClosingHeight {
			request := &api.ListBlocksRequest{FromHeight: nextHeight, Limit: pageSize}
			call := w.beginCall(node, request)
			call.IsReference = true
			response, err := w.nodes[node].ListBlocks(ctx, request)
			w.endCall(call, response, err)
			if len(response.GetBlocks()) == 0 {
				return fmt.Errorf("no block at height %d (error: %v)", nextHeight, err)
			}
			nextHeight += uint64(len(response.Blocks))
		}
		return nil
	})
}

func (w *Workload) readReferenceFeed(ctx context.Context) error {
	var cursor string
	return w.retryOnAnyNode(ctx, func(node int) error { return w.followFeed(ctx, node, &cursor, true) })
}

// readClosingBalances asks each node once, since a destroyed node need not return, and requires one answer.
func (w *Workload) readClosingBalances(ctx context.Context) error {
	request := &api.GetAccountsRequest{Ids: w.record.Accounts, Height: &w.record.ClosingHeight}
	for node := range w.nodes {
		w.clients.Go(func() { _, _ = w.getAccounts(ctx, node, request) })
	}
	w.clients.Wait()
	return w.retryOnAnyNode(ctx, func(node int) error {
		if _, err := w.getAccounts(ctx, node, request); err != nil {
			return err
		}
		return w.sumBalances(ctx, node, w.record.ClosingHeight)
	})
}
