package orderer

import (
	"slices"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// nodeAdmission withholds a node's first snapshot until every recovery through the nodes would wait for that node. Such a
// recovery knows only the nodes that its repliers know. So the addition must be durable on a node that has exposed
// something before, or on all orderers.
type nodeAdmission struct {
	*environment
	peers *peerSet

	config *wire.Config
	// additionVersion is at or after the last config version that added a node.
	additionVersion uint64
	// unsyncedCount counts the applied additions, and the snapshots that may have one, which this orderer's disk does not yet have as committed.
	unsyncedCount int
	// knownVersion is the newest config version that such a recovery would learn, if hasKnownVersion.
	knownVersion    uint64
	hasKnownVersion bool
	// hasVersion3Position has the nodes that followed the chain only before cluster version 4, which recorded no exposed state.
	hasVersion3Position map[string]bool
}

// hasNode counts a lost node as removed, and so its replacement as added.
func hasNode(config *wire.Config, name string) bool {
	return chain.FindNode(config, name) != nil && !chain.IsLost(config, name)
}

// resetConfig takes the configuration of a checkpoint at position. All orderers have started from the one at index 1.
func (a *nodeAdmission) resetConfig(config *wire.Config, position *wire.LogPosition) {
	a.config, a.additionVersion = config, config.GetVersion()
	if position.GetIndex() == 1 {
		a.raiseKnownVersion(config.GetVersion())
	}
}

func (a *nodeAdmission) observeConfig(config *wire.Config) {
	if slices.ContainsFunc(chain.ListExpectedNodes(config), func(node *wire.NodeConfig) bool { return !hasNode(a.config, node.GetName()) }) {
		a.additionVersion = config.GetVersion()
	}
	a.config = config
}

func (a *nodeAdmission) observeNode(node string, report *wire.RecoveryReply) {
	if !hasNode(a.config, node) {
		return
	}
	exposed := report.GetExposed()
	a.hasVersion3Position[node] = exposed == nil && report.GetPosition().GetIndex() != 0
	if exposed != nil {
		a.raiseKnownVersion(exposed.GetConfigVersion())
	}
}

func (a *nodeAdmission) raiseKnownVersion(version uint64) {
	a.knownVersion, a.hasKnownVersion = max(a.knownVersion, version), true
}

func (a *nodeAdmission) isSyncedOnAllOrderers() bool {
	return a.unsyncedCount == 0 && !slices.ContainsFunc(a.peers.listOthers(), func(other *peer) bool {
		return other.digest == nil || other.digest.GetConfigVersion() < a.additionVersion || other.heartbeat.GetHasUnsyncedAddition()
	})
}

// admitNewNode reports whether a node whose request has no exposed state may get a snapshot. If not, it asks the nodes for reports.
func (a *nodeAdmission) admitNewNode(name string) bool {
	if a.hasVersion3Position[name] || a.hasKnownVersion && a.knownVersion >= a.additionVersion || a.isSyncedOnAllOrderers() {
		return true
	}
	for _, node := range a.config.GetNodes() {
		a.network.Send(node.GetName(), &wire.RecoveryRequest{ConfigVersion: a.config.GetVersion()})
	}
	return false
}
