package orderer

import (
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// revocationTracker knows since which version of the configuration the same certificates have been revoked.
type revocationTracker struct {
	config *wire.Config
	list   *wire.RevocationList
	// changeVersion is at or after the last version that changed list.
	changeVersion uint64
}

// isKnownTo reports whether other has applied every revocation that this orderer has. If not, the transport of other may have
// accepted a revoked certificate.
func (t *revocationTracker) isKnownTo(other *peer) bool {
	return other.digest.GetConfigVersion() >= t.changeVersion
}

func (t *revocationTracker) observeConfig(config *wire.Config) {
	if config == t.config {
		return
	}
	list := chain.BuildRevocationList(config)
	if t.list == nil || !proto.Equal(list, t.list) {
		t.changeVersion = config.GetVersion()
	}
	t.config, t.list = config, list
}

// publishCurrentConfig gives the process each configuration from the moment at which this member has caught up with a leader.
func (m *member) publishCurrentConfig() {
	config := m.applier.state.Config
	if config == m.currentConfig || m.currentConfig == nil && !m.hasLeaderConfig() {
		return
	}
	m.currentConfig, m.publishedConfigVersion = config, config.GetVersion()
	if m.onCurrentConfig != nil {
		m.onCurrentConfig(config)
	}
}

// hasLeaderConfig reports whether the applied configuration is as new as one that the leader has applied in its own term.
func (m *member) hasLeaderConfig() bool {
	term := m.getServingTerm()
	if term == 0 || m.raft.isLeader() {
		return term != 0
	}
	digest := m.raft.getLeader().digest
	return digest.GetPosition().GetTerm() == term && digest.GetConfigVersion() <= m.applier.state.Config.GetVersion()
}
