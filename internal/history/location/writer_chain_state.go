package location

import (
	"context"
	"errors"
)

const (
	// The orderers' state is stored again after this many chunks or bytes, which bounds what the next writer replays
	// after a failover: 16 requests, or about 400,000 transfers.
	chainStateChunks = 16
	chainStateBytes  = 16 << 20
	// A state holds the credits in flight, and largeStateCredits of them take about 4 MB. Each multiple of that lengthens the
	// interval, up to maxStateIntervalFactor times, so that the states take about a quarter of the bytes of the chunks.
	largeStateCredits      = 1 << 17
	maxStateIntervalFactor = 8
)

type stateWriteResult struct {
	name string
	err  error
}

// WriteChainState stores the orderers' state at Next.Height, which must not be 0, as Next.ChainState. It does nothing while IsBackfilling.
func (w *Writer) WriteChainState(ctx context.Context) (err error) {
	if w.state.Config == nil {
		return errors.New("the first block of the chain has no configuration")
	}
	if (w.newChunkCount > 0 || w.stateWrite != nil) && w.backfill == nil {
		w.Next.ChainState, err = w.head.writeChainState(w.head.anchorWrites(ctx), w.state.Height, w.state.Encode())
		w.stateWrite, w.newChunkCount, w.newChunkBytes = nil, 0, 0
	}
	return err
}

// updateChainState lists the state that has been stored in the background, and writes the next one if that is due.
func (w *Writer) updateChainState(ctx context.Context) error {
	if w.stateWrite != nil {
		select {
		case result := <-w.stateWrite:
			if result.err != nil {
				return result.err
			}
			w.Next.ChainState, w.stateWrite = result.name, nil
		default:
			return nil
		}
	}
	creditCount := w.countCreditsInFlight()
	factor := int(min(1+creditCount/largeStateCredits, maxStateIntervalFactor))
	switch {
	case w.newChunkCount > 0 && w.Next.ChainState == "":
		return w.WriteChainState(ctx)
	case w.newChunkCount < factor*chainStateChunks && w.newChunkBytes < factor*chainStateBytes:
		return nil
	case !w.WritesStateInBackground || creditCount < largeStateCredits || w.backfill != nil:
		return w.WriteChainState(ctx)
	default:
		w.startStateWrite(ctx)
		return nil
	}
}

func (w *Writer) countCreditsInFlight() (count uint64) {
	for shard := range w.state.Shards {
		count += w.state.Shards[shard].InboxEnd - w.state.Shards[shard].InboxCursor
	}
	return count
}

func (w *Writer) startStateWrite(ctx context.Context) {
	head, height, encodeState := w.head, w.state.Height, w.state.CaptureSnapshot(nil)
	results := make(chan stateWriteResult, 1)
	w.stateWrite, w.newChunkCount, w.newChunkBytes = results, 0, 0
	go func() {
		name, err := head.writeChainState(head.anchorWrites(ctx), height, encodeState())
		results <- stateWriteResult{name, err}
	}()
}
