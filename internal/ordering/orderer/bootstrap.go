package orderer

import (
	"errors"
	"fmt"
	"iter"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/storage"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const restoreBatchRecords = 1024

// Bootstrap creates the data of one orderer of a new chain. It refuses a directory that has data.
func Bootstrap(fs vfs.FS, directory, name string, genesis *wire.Genesis) error {
	if err := chain.ValidateGenesis(genesis); err != nil {
		return err
	}
	return Restore(fs, directory, name, chain.NewState(genesis), func(func(*wire.ChainRecord, error) bool) {})
}

// Restore creates the data of one orderer of a new group that continues the chain from state. records
// yields the heights from the cold height, or 1, to state.Height, and is checked against state.ChainHash. Every orderer of the
// group must get the same state, whose Config describes the new cluster.
func Restore(fs vfs.FS, directory, name string, state *chain.State, records iter.Seq2[*wire.ChainRecord, error]) error {
	if storage.Exists(fs, directory) {
		return fmt.Errorf("directory %s already holds an orderer's data", directory)
	}
	data, err := storage.Open(storage.Options{FS: fs, Directory: directory, ChainID: state.ChainID, Name: name, DisableBackgroundWork: state.Height == 0})
	if err != nil {
		return err
	}
	// The checkpoint comes last: without it, the data is that of an empty orderer.
	if err = restoreChain(data.Chain, state, records); err == nil {
		checkpoint := &wire.ChainSnapshot{Position: &wire.LogPosition{Term: 1, Index: 1}, State: state.Encode()}
		err = data.Log.Write([]storage.LogChange{{Checkpoint: checkpoint}})
	}
	return errors.Join(err, data.Close())
}

func restoreChain(chain *storage.Chain, state *chain.State, records iter.Seq2[*wire.ChainRecord, error]) error {
	tip := getColdBase(state.Config.GetHistory(), state.ChainID)
	if tip.height > 0 {
		if err := chain.DeleteExpired(state.Config.GetHistory(), 0); err != nil {
			return err
		}
	}
	var batch []*wire.ChainRecord
	for record, err := range records {
		if err != nil {
			return err
		}
		if err := tip.appendRecord(record); err != nil {
			return err
		}
		batch = append(batch, record)
		if len(batch) == restoreBatchRecords {
			if err := chain.Write(batch, tip.height, false); err != nil {
				return err
			}
			batch = batch[:0]
		}
	}
	if tip != (chainTip{state.Height, state.ChainHash}) {
		return fmt.Errorf("chain records end at height %d with chain hash %s, expected %d and %s", tip.height, tip.hash, state.Height, state.ChainHash)
	}
	return chain.Write(batch, tip.height, true)
}
