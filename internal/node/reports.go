package node

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/replica"
)

// reportPoll collects the reports of all nodes.
type reportPoll struct {
	awaitedNodes  []string
	reports       []*wire.ReplicaReport
	cancelTimeout func()
	done          func([]*wire.ReplicaReport)
}

// GetReplicaReports calls done with the reports of every node that answers within timeout.
func (n *Node) GetReplicaReports(timeout time.Duration, done func([]*wire.ReplicaReport)) {
	n.pollReports(false, timeout, done)
}

// GetActivityReports is GetReplicaReports with each report's Activity.
func (n *Node) GetActivityReports(timeout time.Duration, done func([]*wire.ReplicaReport)) {
	n.pollReports(true, timeout, done)
}

func (n *Node) pollReports(withActivity bool, timeout time.Duration, done func([]*wire.ReplicaReport)) {
	n.loop.Post(func() {
		id := n.loop.Random()
		current := &reportPoll{done: done, awaitedNodes: []string{n.options.Name}}
		current.cancelTimeout = n.loop.AfterFunc(timeout, func() { n.finishReportPoll(id) })
		n.reportPolls[id] = current
		n.collectLocalReports(withActivity, func(reports []*wire.ReplicaReport) {
			n.loop.Post(func() { n.handleReportReply(n.options.Name, &wire.ReportReply{Id: id, Reports: reports}) })
		})
		config := n.options.Genesis.GetConfig()
		if view := n.ordering.View(); view != nil {
			config = view.Config
		}
		for _, member := range config.GetNodes() {
			if member.GetName() != n.options.Name {
				current.awaitedNodes = append(current.awaitedNodes, member.GetName())
				n.options.Network.Send(member.GetName(), &wire.ReportRequest{Id: id, WithActivity: withActivity})
			}
		}
	})
}

func (n *Node) handleReportReply(from string, reply *wire.ReportReply) {
	current := n.reportPolls[reply.GetId()]
	if current == nil || !slices.Contains(current.awaitedNodes, from) {
		return
	}
	current.reports = append(current.reports, reply.GetReports()...)
	current.awaitedNodes = slices.DeleteFunc(current.awaitedNodes, func(name string) bool { return name == from })
	if len(current.awaitedNodes) == 0 {
		current.cancelTimeout()
		n.finishReportPoll(reply.GetId())
	}
}

func (n *Node) finishReportPoll(id uint64) {
	finished := n.reportPolls[id]
	delete(n.reportPolls, id)
	finished.done(finished.reports)
}

func (n *Node) collectLocalReports(withActivity bool, done func([]*wire.ReplicaReport)) {
	createReport := (*replica.Replica).CreateReport
	if withActivity {
		createReport = (*replica.Replica).CreateActivityReport
	}
	mapReplicas(n, createReport, func(reports []*wire.ReplicaReport) {
		reports = slices.DeleteFunc(reports, func(report *wire.ReplicaReport) bool { return report == nil })
		if len(reports) > 0 {
			reports[0].Storage = n.createStorageReport()
			reports[0].ProversWithoutJobs = n.dispatcher.Status().ListProversWithoutJobs()
		}
		done(reports)
	})
}

// mapReplicas calls done with get's result for each shard, or the zero value where the node has no replica.
func mapReplicas[T any](n *Node, get func(*replica.Replica) T, done func([]T)) {
	results := make([]T, len(n.hosts))
	var resultCount atomic.Int64
	for index, current := range n.hosts {
		current.Post(func() {
			if current.replica != nil {
				results[index] = get(current.replica)
			}
			if resultCount.Add(1) == int64(len(results)) {
				done(results)
			}
		})
	}
}
