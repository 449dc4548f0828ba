package referenceload

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/reference"
)

// Before cluster version 4, a reference was keyed by its bytes. If those are neither NFC nor NFD, no other form finds it until
// it is loaded again. The chain has the text of each reservation, but only account-ids.csv has that of an imported reference.

// Upgrade loads the unnormalized references of a ledger without an import again. It reports whether that was needed.
func (l *Loader) Upgrade(ctx context.Context) (wasNeeded bool, _ error) {
	switch state, err := l.readState(ctx); {
	case err != nil:
		return false, err
	case l.countImported() > 0 && (state.GetNeedsUpgrade() || state.GetNeedsImport()):
		return true, errors.New("the ledger began with an import, so the command needs that import's account-ids.csv")
	case !state.GetNeedsUpgrade():
		return false, nil
	}
	return true, l.upgradeReservations(ctx)
}

// FinishUpgrade records that no unnormalized reference is left to load.
func (l *Loader) FinishUpgrade(ctx context.Context) error {
	_, err := callMethod(ctx, l.Cluster, service.FinishReferenceUpgrade, new(pollardv1.FinishReferenceUpgradeRequest))
	return err
}

func (l *Loader) upgradeReservations(ctx context.Context) error {
	fmt.Fprintln(l.Progress, "Reading the unique references in the blocks from before cluster version 4")
	rows, err := l.readUnnormalizedReservations(ctx)
	if err != nil {
		return fmt.Errorf("read the blocks from before cluster version 4: %w", err)
	}
	err = forEachBatch(ctx, rows, func(ctx context.Context, batch []row) error {
		request := new(pollardv1.FindAccountsRequest)
		for _, current := range batch {
			request.References = append(request.References, current.reference)
		}
		response, err := callMethod(ctx, l.Cluster, service.FindAccounts, request)
		if err := checkResponse(batch, response.GetIds(), err); err != nil {
			return err
		}
		for index, owner := range response.GetIds() {
			batch[index].account = owner
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err := l.loadRows(ctx, slices.DeleteFunc(rows, func(current row) bool { return current.account == 0 })); err != nil {
		return err
	}
	return l.FinishUpgrade(ctx)
}

// readUnnormalizedReservations returns a row for each, without its account.
func (l *Loader) readUnnormalizedReservations(ctx context.Context) (rows []row, _ error) {
	chain, err := callMethod(ctx, l.Cluster, service.GetChain, new(pollardv1.GetChainRequest))
	if err != nil {
		return nil, err
	}
	for height := uint64(1); height <= chain.GetHeight(); {
		page, err := callMethod(ctx, l.Cluster, service.ListRawBlocks, &pollardv1.ListRawBlocksRequest{FromHeight: height})
		if err == nil && len(page.GetBlocks()) == 0 {
			err = fmt.Errorf("the node returned no block from height %d", height)
		}
		if err != nil {
			return nil, err
		}
		for _, raw := range page.GetBlocks() {
			body, err := block.DecodeBody(raw.GetBody())
			// A block of format 4 follows the activation, and no later reservation of unnormalized bytes counts.
			if err != nil || body.Format >= block.Format4 {
				return rows, err
			}
			for index := range body.Operations {
				if operation := &body.Operations[index]; operation.Kind == block.KindReserveReference && reference.IsUnnormalized(operation.Reference) {
					rows = append(rows, row{reference: operation.Reference})
				}
			}
			height++
		}
	}
	return rows, nil
}
