package admin

import (
	"fmt"
	"sync"
	"time"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// configTarget is the part of the configuration that a call changes.
type configTarget struct{ kind, name string }

var (
	// anyTarget changes with each of the others.
	anyTarget = configTarget{}
	// nodesTarget has what a rebalance plans from.
	nodesTarget      = configTarget{kind: "nodes"}
	proofTimeTarget  = configTarget{kind: "proof time"}
	leaderZoneTarget = configTarget{kind: "leader zone"}
	historyTarget    = configTarget{kind: "history"}
	limitRulesTarget = configTarget{kind: "limit rules"}
	placementsTarget = configTarget{kind: "placements"}

	deadNodeTimeoutTarget = configTarget{kind: "dead node timeout"}
)

func newTokenTarget(name string) configTarget   { return configTarget{"token", name} }
func newProcessTarget(name string) configTarget { return configTarget{"process", name} }

// encodeTargets returns the state of each target. It omits the fields that the cluster changes routinely, such as
// ProverConfig.Stopped and the upload's progress. A removed process or a revoked token remains a target through its revocation.
func encodeTargets(config *wire.Config) map[configTarget]string {
	history := config.GetHistory()
	states := map[configTarget]string{
		nodesTarget:      fmt.Sprintln(config.GetNodes(), config.GetShardLeaderZones()),
		limitRulesTarget: string(config.GetLimitRules()),
		proofTimeTarget:  fmt.Sprint(config.GetProofTimeMicros()),
		leaderZoneTarget: fmt.Sprintln(config.GetOrderingLeaderZone(), config.GetShardLeaderZones()),
		historyTarget:    fmt.Sprintln(history.GetLocation(), history.GetRetentionMicros(), history.GetIsFenced(), history.GetFirstOwnedManifest(), chain.IsSealed(config)),
	}
	states[deadNodeTimeoutTarget] = chain.GetDeadNodeTimeout(config).String()
	states[blockLossesTarget] = fmt.Sprint(len(config.GetBlockLosses()), config.GetSuspendedShards())
	var hosts []byte
	for _, placement := range config.GetPlacements() {
		hosts = fmt.Appendln(hosts, placement.GetReplicas(), placement.GetLearners())
	}
	states[placementsTarget] = string(hosts)
	for _, name := range config.GetRevokedTokenNames() {
		states[newTokenTarget(name)] = "revoked"
	}
	for _, token := range config.GetTokens() {
		states[newTokenTarget(token.GetName())] = string(token.GetHash())
	}
	addProcess := func(name string, fields ...any) { states[newProcessTarget(name)] += fmt.Sprintln(fields...) }
	for _, orderer := range config.GetOrderers() {
		addProcess(orderer.GetName(), orderer)
	}
	for _, node := range config.GetNodes() {
		addProcess(node.GetName(), node)
	}
	for _, prover := range config.GetProvers() {
		addProcess(prover.GetName(), prover.GetAddress(), prover.GetPublicKey(), prover.GetShards(), prover.GetRevoked(), prover.GetEnrollmentId())
	}
	for _, revocation := range config.GetCertificateRevocations() {
		addProcess(revocation.GetName(), revocation)
	}
	return states
}

// noOpRecord has the version of a wire.NoOpCall, and the time at which this node received it.
type noOpRecord struct {
	version     uint64
	receiveTime time.Time
}

// ChangeIndex has the version at which each target last changed, and its last no-op call. It is in memory only, so after
// a start or a gap in the versions every target counts as changed. The zero value is empty and safe for concurrent use.
type ChangeIndex struct {
	mutex          sync.Mutex
	version        uint64
	states         map[configTarget]string
	changeVersions map[configTarget]uint64
	noOps          map[configTarget]noOpRecord
	// forgottenVersion is at or after the last change or no-op call of every target that is in neither map.
	forgottenVersion uint64
	pauses           pauseDetector
	// activationTime is when the first configuration with activeVersion arrived, which is after its commit.
	activeVersion  uint32
	activationTime time.Time
}

// RecordConfig takes the chain's configurations in order. It ignores a repeated one.
func (x *ChangeIndex) RecordConfig(config *wire.Config) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	version := config.GetVersion()
	if x.states != nil && version == x.version {
		return
	}
	if active := chain.GetActiveVersion(config); active != x.activeVersion {
		x.activeVersion, x.activationTime = active, time.Now()
	}
	x.pauses.detectPause(time.Now(), x.version)
	states, isConsecutive := encodeTargets(config), x.states != nil && version == x.version+1
	changeVersions := map[configTarget]uint64{anyTarget: x.changeVersions[anyTarget]}
	for target, state := range states {
		if previous, exists := x.states[target]; exists && previous == state && isConsecutive {
			changeVersions[target] = x.changeVersions[target]
		} else {
			changeVersions[target], changeVersions[anyTarget] = version, version
		}
	}
	if !isConsecutive {
		x.forgottenVersion = version
	}
	for target, changeVersion := range x.changeVersions {
		if _, exists := changeVersions[target]; !exists {
			x.forgottenVersion = max(x.forgottenVersion, changeVersion)
		}
	}
	for target, record := range x.noOps {
		if _, exists := states[target]; !exists && time.Since(record.receiveTime) > minNoOpInterval {
			x.forgottenVersion = max(x.forgottenVersion, record.version)
			delete(x.noOps, target)
		}
	}
	x.version, x.states, x.changeVersions = version, states, changeVersions
	if call := config.GetLastNoOpCall(); call != nil && call.GetConfigVersion() == version {
		if x.noOps == nil {
			x.noOps = map[configTarget]noOpRecord{}
		}
		x.noOps[configTarget{call.GetTargetKind(), call.GetTargetName()}] = noOpRecord{version, time.Now()}
	}
}

// getActivationAge returns a lower bound of the time for which clusterVersion has been active.
func (x *ChangeIndex) getActivationAge(clusterVersion uint32) time.Duration {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.activeVersion < clusterVersion {
		return 0
	}
	return time.Since(x.activationTime)
}

// getLastNoOp returns the zero value if this node knows no no-op call of target.
func (x *ChangeIndex) getLastNoOp(target configTarget) noOpRecord {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.noOps[target]
}

// isUnchanged reports whether target is known to have one state from firstVersion to lastVersion.
func (x *ChangeIndex) isUnchanged(target configTarget, firstVersion, lastVersion uint64) bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	changeVersion, exists := x.changeVersions[target]
	if !exists {
		changeVersion = x.forgottenVersion
	}
	return firstVersion == lastVersion || firstVersion < lastVersion && lastVersion <= x.version && changeVersion <= firstVersion
}

// hasConflict reports whether a call that was sent at callVersion may undo a later one. With isChange, which means that the
// call would modify target, a no-op call of target counts as a change too.
func (x *ChangeIndex) hasConflict(target configTarget, callVersion, currentVersion uint64, isChange bool) bool {
	return !x.isUnchanged(target, callVersion, currentVersion) || isChange && x.getLastNoOp(target).version > callVersion
}
