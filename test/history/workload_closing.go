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
	for _, step := range []struct {
		name string
		run  func(context.Context) error
	}{
		{"look up every operation", w.settleOperations},
		{"repeat every account creation", w.settleCreations},
		{"wait until credits are consumed and holds have expired", w.settleAccounts},
		{"order the closing transfer", w.orderClosingTransfer},
		{"list the blocks", w.readReferenceBlocks},
		{"read the feed", w.readReferenceFeed},
		{"read the closing balances", w.readClosingBalances},
	} {
		if err := step.run(ctx); err != nil {
			return w.record, fmt.Errorf("%s: %w", step.name, err)
		}
	}
	w.record.IsComplete = true
	return w.record, nil
}

func (w *Workload) settleOperations(ctx context.Context) error {
	var unsettled []*api.Transfer
	for key := range w.epochs {
		unsettled = append(unsettled, &api.Transfer{Id: key.id, From: key.from})
	}
	return w.retryOnAnyNode(ctx, func(node int) error {
		for len(unsettled) > 0 {
			page := unsettled[:min(len(unsettled), pageSize)]
			receipts, err := w.lookUpTransfers(ctx, node, page)
			if err != nil {
				return err
			}
			// Only the open operations are looked up again, since a slow cluster may never answer a whole page in time.
			for index, receipt := range receipts {
				if !isOrdered(receipt.Status) && receipt.Status != api.Status_STATUS_DROPPED && receipt.Status != api.Status_STATUS_NOT_FOUND {
					unsettled, err = append(unsettled, page[index]), fmt.Errorf("receipt {%v} is not settled", receipt)
				}
			}
			unsettled = unsettled[len(page):]
			if err != nil {
				return err
			}
		}
		return nil
	})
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
