package location_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/history/locationtest"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
)

func TestWriterPutsNothingIntoAnEmptyMountPoint(t *testing.T) {
	t.Parallel()
	root, chain := filepath.Join(t.TempDir(), "location"), locationtest.NewChain(t, 1, 4)
	objects, err := objectstore.Open(root, 0)
	requireNoError(t, err)
	requireNoError(t, upload(t, objects, chain, 4))
	chain.Extend(4)
	for name, write := range map[string]func(*location.Writer) error{
		"a chunk":       func(writer *location.Writer) error { return writer.AppendBlocks(t.Context(), chain.Raw[6:]) },
		"a chain state": func(writer *location.Writer) error { return writer.WriteChainState(t.Context()) },
		"a manifest":    func(writer *location.Writer) error { return writer.Commit(t.Context()) },
	} {
		writer, err := openWriter(t, objects, chain)
		requireNoError(t, err)
		requireNoError(t, errors.Join(writer.AppendBlocks(t.Context(), chain.Raw[4:6]), os.Rename(root, root+".mounted"), os.Mkdir(root, 0o700)))
		err = write(writer)
		if entries, _ := os.ReadDir(root); !errors.Is(err, location.ErrDamaged) || len(entries) > 0 {
			t.Errorf("the write of %s returns %v and creates %v, expected the missing manifest and no file", name, err, entries)
		}
		requireNoError(t, errors.Join(os.RemoveAll(root), os.Rename(root+".mounted", root)))
	}
	requireNoError(t, upload(t, objects, chain, 4))
}
