package daemon

import (
	"context"
	"fmt"

	"github.com/pollard-pay/pollard/internal/cluster/datadir"
	"github.com/pollard-pay/pollard/internal/cluster/discovery"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// loadChainConfig starts the process from what the chain told its previous start. The config directory dates from
// the day of its issue, and every address in it may have changed since.
func (d *daemon) loadChainConfig() {
	d.unsavedConfig = make(chan struct{}, 1)
	config := d.Process.Genesis.GetConfig()
	if d.DataDirectory != "" {
		if saved, err := datadir.LoadChainConfig(d.DataDirectory); err != nil {
			d.Logger.Warn("starting from the addresses in the config directory", "error", err)
		} else if saved != nil {
			config = saved
		}
		go d.saveChainConfigs()
	}
	d.adoptChainConfig(config)
	if d.Process.Role == wire.RoleOrderer {
		d.loadReplacements()
	}
	// The config directory may be newer than the data.
	for name, peer := range d.Process.Peers {
		d.transport.SuggestAddress(name, peer.Address)
	}
}

// GetKnownConfig implements backend.Peers.
func (d *daemon) GetKnownConfig() *wire.Config { return d.chainConfig.Load() }

// SurveyProcesses implements backend.Peers.
func (d *daemon) SurveyProcesses(ctx context.Context, names []string) map[string]discovery.Process {
	return d.discovery.SurveyProcesses(ctx, names)
}

// applyChainConfig adopts and saves a configuration from the chain, unless the process knows a newer one. One
// goroutine at a time may call it, before the process acts on config.
func (d *daemon) applyChainConfig(config *wire.Config) {
	if config.GetVersion() >= d.chainConfig.Load().GetVersion() {
		d.replaceChainConfig(config)
	}
}

// replaceChainConfig is applyChainConfig for the chain's current configuration. The known one may have a higher version, if
// a recovery has superseded the log entries that this orderer took it from.
func (d *daemon) replaceChainConfig(config *wire.Config) {
	if config == d.chainConfig.Load() {
		return
	}
	d.adoptChainConfig(config)
	select {
	case d.unsavedConfig <- struct{}{}:
	default:
	}
}

// adoptChainConfig makes the transport follow the addresses, the revocations and the active version of config.
func (d *daemon) adoptChainConfig(config *wire.Config) {
	if active, known := chain.GetActiveVersion(config), d.chainConfig.Load(); known == nil || active > chain.GetActiveVersion(known) {
		if err := d.activateVersion(active); err != nil {
			d.loop.Fail(err)
			return
		}
	}
	d.chainConfig.Store(config)
	// Peers are at least as recent as the genesis, which a process without data starts from.
	if d.Process.PinPeers || config.GetVersion() == d.Process.Genesis.GetConfig().GetVersion() {
		config = d.Process.ApplyPeers(config)
	}
	setAddresses(d.transport, config)
	d.updateRevocations(func(sources *revocationSources) { sources.chainList = chain.BuildRevocationList(config) })
}

// activateVersion blocks on the disk once per upgrade, since no data of a new format may precede the mark that keeps
// earlier releases away from it.
func (d *daemon) activateVersion(active uint32) error {
	if active > version.Max {
		return fmt.Errorf("the cluster runs in cluster version %d, but this release understands versions up to %d: upgrade it", active, version.Max)
	}
	d.transport.SetActiveVersion(active)
	if d.DataDirectory == "" {
		return nil
	}
	if err := datadir.RaiseFormatVersion(d.DataDirectory, d.Process.GetOwner(), int(active)); err != nil {
		return fmt.Errorf("record cluster version %d in %s: %w", active, d.DataDirectory, err)
	}
	if active < version.V5 {
		return nil
	}
	// A full disk must not prevent the start, and the next one tries again.
	if err := d.Process.CopyGenesis(d.DataDirectory); err != nil {
		d.Logger.Warn("cannot copy the genesis to the data directory", "error", err)
	}
	return nil
}

// saveChainConfigs writes off the loops. A failed write costs only time after a restart, so the process continues.
func (d *daemon) saveChainConfigs() {
	for range d.unsavedConfig {
		if err := d.data.CheckPresent(); err != nil {
			d.loop.Fail(err)
		} else if err := datadir.SaveChainConfig(d.DataDirectory, d.chainConfig.Load()); err != nil {
			d.Logger.Warn("cannot save the chain's configuration", "error", err)
		}
	}
}
