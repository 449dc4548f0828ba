package restore

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"sync"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/tools/survivors"
)

// openSources sets the genesis and the settings, and checks that the sources are of one chain.
func (r *restorer) openSources(ctx context.Context) (err error) {
	var warnMutex sync.Mutex
	warn := r.Warn
	r.Warn = func(warning string) {
		warnMutex.Lock()
		defer warnMutex.Unlock()
		warn(warning)
	}
	r.heightLimit = r.Height
	if r.HeightRule == NewestHeight {
		r.heightLimit = math.MaxUint64
	}
	r.Directories = cmp.Or(r.Directories, new(survivors.Directories))
	var sourceName string
	if r.Head == nil {
		r.genesis, r.genesisDirectory, err = r.Directories.FindGenesis(r.ConfigDirectory)
		sourceName, r.Directories.Config = r.genesisDirectory, cmp.Or(r.Directories.Config, r.genesis.GetConfig())
	} else {
		r.genesis, err = r.Head.ReadGenesis(ctx)
		sourceName, r.reader, r.settings = r.Head.Objects().String(), r.Head.NewReader(), r.Head.Settings
		r.Height = min(r.heightLimit, r.Head.Height)
	}
	if err != nil {
		return err
	}
	if err := r.findUnlistedTail(ctx); err != nil {
		return err
	}
	if config := r.Directories.Config; config != nil {
		r.sourceConfigs = append(r.sourceConfigs, config)
		if r.Head == nil || config.GetVersion() > r.settings.ConfigVersion {
			r.settings = location.NewSettings(config)
		}
	}
	return r.Directories.CheckChain(chain.ComputeChainID(r.genesis), sourceName)
}

// findUnlistedTail sets tail. The new cluster uploads those blocks again, like the ones that only data directories have.
func (r *restorer) findUnlistedTail(ctx context.Context) (err error) {
	if r.Head == nil {
		return nil
	}
	if r.Head.IsDamaged {
		r.Warn(fmt.Sprintf("The last %d manifests of %s are damaged. Taking the blocks above height %d from its chunks", r.Head.DamagedCount, r.Head.Objects(), r.Head.Height))
	}
	r.tail = location.UnlistedTail{Head: r.Head}
	if r.HeightRule != ExactHeight || r.heightLimit > r.Head.Height {
		r.tail, err = r.Head.FindUnlistedTail(ctx, location.ListSubstitutions(r.Directories.Config))
	}
	return err
}

func (r *restorer) noteCallers(decoded *location.DecodedBlock) {
	if len(decoded.Record.GetProof()) > 0 {
		return
	}
	for index := range decoded.Body.Operations {
		r.lastUnprovenCaller = max(r.lastUnprovenCaller, decoded.Body.Operations[index].Caller)
	}
}

// nameUnknownCallers keeps new tokens from inheriting the operations of one that no surviving configuration names.
func (r *restorer) nameUnknownCallers() {
	for names := chain.ListCallerNames(r.state.Config); len(names) < int(r.lastUnprovenCaller); r.state.Config.CallerNames = names {
		names = append(names, fmt.Sprint("lost-token-", len(names)+1))
	}
}
