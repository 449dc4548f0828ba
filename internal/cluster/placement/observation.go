package placement

import (
	"cmp"
	"fmt"
	"time"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// ReportTimeout is the time that a dead node adds to each poll of the replicas.
	ReportTimeout = 500 * time.Millisecond
	// A replica that keeps up is slightly behind the tip at any moment. So a survey polls up to maxPollCount
	// times, PollInterval apart, to see it reach the tip.
	maxPollCount = 8
	PollInterval = 100 * time.Millisecond
)

// Survey is the evidence on which moves advance. Its caller asks the leaders, then the chain, and then the replicas.
type Survey struct {
	// config is the one for whose placements the survey is valid.
	config       *wire.Config
	observations []observation
	pollCount    int
}

// observation is the part of a Survey about one shard.
type observation struct {
	// isSettled means that every block sealed under an earlier placement is at or below tip, or will
	// never be ordered.
	isSettled bool
	tip       chain.ShardStatus
	// minConfigVersion is a version that includes the move's current phase. A replica with an older view may have
	// yet to apply a configuration that excludes its node, and would then delete its store.
	minConfigVersion uint64
	// reports were made after tip was read.
	reports wire.ShardReports
}

// NewSurvey takes config, then leaderReports, and then a current view. That order establishes isSettled.
func NewSurvey(config *wire.Config, leaderReports []*wire.ReplicaReport, view *chain.View) *Survey {
	s := &Survey{config: config}
	for shard, reports := range wire.IndexReports(leaderReports, len(view.Shards)) {
		// A leader of a later epoch starts from a view that includes config.
		tip, current, version := view.Shards[shard], config.GetPlacements()[shard], config.GetVersion()
		if !isRepairing(current) {
			version = cmp.Or(current.GetSwapVersion(), version) // The upload may change the configuration more often than a backlog drains.
		}
		leader := reports[tip.Leader]
		s.observations = append(s.observations, observation{
			tip: tip, minConfigVersion: version, isSettled: leader.GetLeading() && leader.GetEpoch() == uint64(tip.Epoch) && leader.GetConfigVersion() >= version,
		})
	}
	return s
}

// AddPoll takes the replicas' reports. It returns false if another poll should follow.
func (s *Survey) AddPoll(reports []*wire.ReplicaReport) (isComplete bool) {
	for shard, shardReports := range wire.IndexReports(reports, len(s.observations)) {
		s.observations[shard].reports = shardReports
	}
	s.pollCount++
	return s.pollCount == maxPollCount || !s.hasLaggingHost()
}

// hasLaggingHost reports whether a moving shard has a ready host that is about to reach the tip.
func (s *Survey) hasLaggingHost() bool {
	for shard, current := range s.config.GetPlacements() {
		observed := &s.observations[shard]
		for node, report := range observed.reports {
			// A leader reports the version of its oldest unsaved block, which a backlog can hold for longer than the polls last.
			isCurrent := observed.hasReachedTip(node) || report.GetLeading() && observed.hasTipBlock(node)
			if NeedsSurvey(current) && report.IsCurrent() && !isCurrent {
				return true
			}
		}
	}
	return false
}

func (o *observation) hasReachedTip(node string) bool {
	return o.hasTipBlock(node) && o.reports[node].GetConfigVersion() >= o.minConfigVersion
}

func (o *observation) hasTipBlock(node string) bool {
	return o.reports[node].IsCurrent() && o.reports[node].GetNumber() >= uint64(o.tip.Number)
}

func (o *observation) describeLag(node string) string {
	if o.hasTipBlock(node) {
		return fmt.Sprintf("%s has not yet applied version %d of the configuration", node, o.minConfigVersion)
	}
	return fmt.Sprintf("%s (%s) has not yet reached block %d", node, cmp.Or(o.reports[node].GetState(), "unreachable"), o.tip.Number)
}
