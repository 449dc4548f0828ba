package location_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/history/locationtest"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
)

// peakWriter appends one chunk for each block. Its chain states are large from the height peakStateHeight on.
type peakWriter struct {
	*location.Writer
	t      *testing.T
	source *locationtest.PeakChain
	// stateResults releases one write of a chain state, with that result.
	stateResults chan error
}

const peakStateHeight = 48

func newPeakWriter(t *testing.T, source *locationtest.PeakChain) *peakWriter {
	objects := objectstoretest.New("memory")
	writer, err := location.CreateWriter(t.Context(), openHead(t, objects), location.OriginSource{Genesis: source.Genesis})
	requireNoError(t, err)
	writer.WritesStateInBackground = true
	requireNoError(t, errors.Join(writer.AppendBlocks(t.Context(), source.Raw[:peakStateHeight]), writer.Commit(t.Context())))
	w := &peakWriter{Writer: writer, t: t, source: source, stateResults: make(chan error, 2)}
	objects.Hook = func(operation objectstoretest.Operation, name string) error {
		if operation == objectstoretest.BeforeWrite && strings.HasPrefix(name, "chain/") {
			return <-w.stateResults
		}
		return nil
	}
	return w
}

// commitBlocks writes count manifests of one block each, and requires that the writer then has the chain state of expectedHeight.
func (w *peakWriter) commitBlocks(count, expectedHeight int) {
	w.t.Helper()
	for range count {
		requireNoError(w.t, errors.Join(w.AppendBlocks(w.t.Context(), w.source.Raw[w.Next.Height:][:1]), w.Commit(w.t.Context())))
	}
	if name := w.Next.ChainState; !strings.HasPrefix(name, fmt.Sprintf("chain/000000/%06d-", expectedHeight)) {
		w.t.Fatalf("the chain state at height %d is %s, expected that of height %d", w.Next.Height, name, expectedHeight)
	}
}

func (w *peakWriter) releaseStateWrite(err error) {
	w.stateResults <- err
	synctest.Wait()
}

func TestLargeChainStateDoesNotDelayManifests(t *testing.T) {
	// About 140,000 credits are in flight, which doubles the interval between chain states.
	const interval, nextStateHeight = 32, peakStateHeight + 32
	source := locationtest.NewPeakChain(t, 16, 6, 3200)
	for name, finish := range map[string]func(*testing.T, *peakWriter){
		"a later manifest lists it": func(t *testing.T, w *peakWriter) {
			w.commitBlocks(2, peakStateHeight)
			w.releaseStateWrite(nil)
			w.commitBlocks(1, nextStateHeight)
			_, err := location.OpenWriter(t.Context(), w.Head(), w.Head())
			requireNoError(t, err)
		},
		"its failure ends the writer": func(t *testing.T, w *peakWriter) {
			errFull := errors.New("the location is full")
			w.releaseStateWrite(errFull)
			if err := w.Commit(t.Context()); !errors.Is(err, errFull) {
				t.Errorf("Commit returned %v, expected %v", err, errFull)
			}
		},
		"a snapshot gets the state of its own height": func(t *testing.T, w *peakWriter) {
			w.releaseStateWrite(nil)
			w.releaseStateWrite(nil)
			requireNoError(t, w.WriteChainState(t.Context()))
			w.commitBlocks(0, nextStateHeight)
		},
		"it does not replace a newer one": func(t *testing.T, w *peakWriter) {
			w.releaseStateWrite(nil)
			w.releaseStateWrite(nil)
			requireNoError(t, errors.Join(w.AppendBlocks(t.Context(), source.Raw[nextStateHeight:][:1]), w.WriteChainState(t.Context())))
			w.commitBlocks(1, nextStateHeight+1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newPeakWriter(t, source)
				w.commitBlocks(interval, peakStateHeight)
				finish(t, w)
			})
		})
	}
}

func TestWriterStoresNoChunkFromAnInvalidBlockOn(t *testing.T) {
	const invalidIndex = 60
	objects, source := objectstoretest.New("memory"), locationtest.NewPeakChain(t, 16, 6, 3200)
	blocks := slices.Clone(source.Raw)
	blocks[invalidIndex] = proto.CloneOf(blocks[invalidIndex])
	blocks[invalidIndex].Body[0]++
	writer, err := location.CreateWriter(t.Context(), openHead(t, objects), location.OriginSource{Genesis: source.Genesis})
	requireNoError(t, err)
	if err := writer.AppendBlocks(t.Context(), blocks); err == nil || !strings.Contains(err.Error(), fmt.Sprint("block at height ", invalidIndex+1)) {
		t.Fatalf("AppendBlocks returned %v, expected an error for height %d", err, invalidIndex+1)
	}
	// The first chunk ends below the invalid block, and the second one has it.
	if names := objects.ListNames("blocks/"); len(names) != 1 || !strings.HasPrefix(names[0], "blocks/000000/000001-") {
		t.Errorf("the location has the chunks %v, expected only the first one", names)
	}
}
