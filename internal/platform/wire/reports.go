package wire

// ActivitySeconds is the length of the period that an ActivityReport covers.
const ActivitySeconds = 60

// ShardReports holds the reports about one shard, by node name.
type ShardReports map[string]*ReplicaReport

// IndexReports groups reports by shard.
func IndexReports(reports []*ReplicaReport, shardCount int) []ShardReports {
	shards := make([]ShardReports, shardCount)
	for shard := range shards {
		shards[shard] = ShardReports{}
	}
	for _, report := range reports {
		if int(report.GetShard()) < shardCount {
			shards[report.GetShard()][report.GetNode()] = report
		}
	}
	return shards
}

// The values of ReplicaReport.State.
const (
	ReplicaOpening    = "opening"
	ReplicaRepairing  = "repairing"
	ReplicaCatchingUp = "catching_up"
	// ReplicaCopyingHistory means that the store is open, intact and current, but has only the state and the newest blocks.
	ReplicaCopyingHistory = "copying_history"
	// ReplicaReady means that it also has the history.
	ReplicaReady = "ready"
)

// IsCurrent reports whether the replica stores each new block, with or without the history.
func (r *ReplicaReport) IsCurrent() bool {
	return r.GetState() == ReplicaReady || r.GetState() == ReplicaCopyingHistory
}
