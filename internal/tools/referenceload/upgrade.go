package referenceload

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/reference"
)

// Before cluster version 4, a reference was keyed by its bytes. If those are neither NFC nor NFD, no other form finds it until
// it is loaded again. The chain has the text of each reservation, but only account-ids.csv has that of an imported reference.

// Upgrade loads the unnormalized references that the chain has again. It also does so after FinishUpgrade, which may have been a waiver.
func (l *Loader) Upgrade(ctx context.Context) error {
	state, err := l.readState(ctx)
	switch {
	case err != nil:
		return err
	case !state.GetNeedsUpgrade() && !state.GetNeedsImport():
		return l.loadReservations(ctx)
	case l.countImported() > 0:
		return errors.New("the ledger began with an import, so the command needs that import's account-ids.csv")
	}
	return l.upgradeReservations(ctx)
}

// FinishUpgrade records that no unnormalized reference is left to load.
func (l *Loader) FinishUpgrade(ctx context.Context) error {
	_, err := callMethod(ctx, l, service.UpgradeReferences, &pollardv1.UpgradeReferencesRequest{Complete: true})
	return err
}

func (l *Loader) upgradeReservations(ctx context.Context) error {
	if err := l.loadReservations(ctx); err != nil {
		return err
	}
	return l.FinishUpgrade(ctx)
}

func (l *Loader) loadReservations(ctx context.Context) error {
	fmt.Fprintln(l.Progress, "Reading the unique references in the blocks from before cluster version 4")
	texts, err := l.readUnnormalizedReservations(ctx)
	if err != nil {
		return fmt.Errorf("read the blocks from before cluster version 4: %w", err)
	}
	for batch := range slices.Chunk(texts, client.MaxBatchSize) {
		if _, err := callMethod(ctx, l, service.UpgradeReferences, &pollardv1.UpgradeReferencesRequest{References: batch}); err != nil {
			return err
		}
	}
	return nil
}

func (l *Loader) readUnnormalizedReservations(ctx context.Context) (texts []string, _ error) {
	chain, err := callMethod(ctx, l, service.GetChain, new(pollardv1.GetChainRequest))
	if err != nil {
		return nil, err
	}
	for height := uint64(1); height <= chain.GetHeight(); {
		page, err := callMethod(ctx, l, service.ListRawBlocks, &pollardv1.ListRawBlocksRequest{FromHeight: height})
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
				return texts, err
			}
			for index := range body.Operations {
				if operation := &body.Operations[index]; operation.Kind == block.KindReserveReference && reference.IsUnnormalized(operation.Reference) {
					texts = append(texts, operation.Reference)
				}
			}
			height++
		}
	}
	return texts, nil
}
