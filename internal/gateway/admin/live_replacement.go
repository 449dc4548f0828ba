package admin

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/cluster/placement"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// maxReplacementPolls take at least two seconds. The command then repeats the call.
const maxReplacementPolls = 20

// checkOldNodeIsDispensable delays the replacement of a running node under its own name, which revokes it at once, until the other
// replicas have its blocks. It sets checkedNodes, so that a later attempt does not wait for silent nodes again, unless a concurrent
// call has changed the nodes: see cachedSurvey.
func (s *Service) checkOldNodeIsDispensable(ctx context.Context, config *wire.Config, request *pollardv1.RegisterProcessRequest, checkedNodes *string) error {
	name, nodes := request.GetName(), describeNodeProcesses(config)
	old := chain.FindNode(config, name)
	if !request.GetReplace() || old == nil || chain.IsLost(config, name) || old.GetAddress() == request.GetAddress() || nodes == *checkedNodes {
		return nil
	}
	// The view stays the same, so the replicas reach it under load too.
	view := s.chain.View()
	currentNodes := s.listCurrentNodes(ctx, view.Config, name)
	for pollCount := 1; ; pollCount++ {
		reports, err := s.collectReports(ctx)
		if err != nil {
			return err
		}
		reports = slices.DeleteFunc(reports, func(report *wire.ReplicaReport) bool { return !slices.Contains(currentNodes, report.GetNode()) })
		obstacle := placement.FindRevocationObstacle(view, name, reports)
		if obstacle == "" || pollCount == 1 && !s.isOldNodeRunning(ctx, request) {
			break
		} else if pollCount == maxReplacementPolls {
			return connect.Errorf(connect.CodeUnavailable, "%s still runs at %s, and %s: repeat the command once that has changed, or replace it under a new name",
				name, old.GetAddress(), obstacle)
		}
		s.Sleep(placement.PollInterval)
	}
	*checkedNodes = nodes
	return ctx.Err()
}

// listCurrentNodes returns the nodes other than excluded that answer from their registered address. A replaced one still answers under its name for a second.
func (s *Service) listCurrentNodes(ctx context.Context, config *wire.Config, excluded string) (names []string) {
	for _, node := range config.GetNodes() {
		if node.GetName() != excluded {
			names = append(names, node.GetName())
		}
	}
	processes := s.node.SurveyProcesses(ctx, names)
	return slices.DeleteFunc(names, func(name string) bool {
		return processes[name].Hello.GetAdvertiseAddress() != chain.FindNode(config, name).GetAddress()
	})
}

// describeNodeProcesses returns a text that changes if a node is added, removed or replaced.
func describeNodeProcesses(config *wire.Config) (description string) {
	for _, node := range config.GetNodes() {
		description += fmt.Sprintln(node.GetName(), node.GetAddress(), node.GetEnrollmentId())
	}
	return description
}

// isOldNodeRunning allows for the replacement, which may already answer under that name.
func (s *Service) isOldNodeRunning(ctx context.Context, request *pollardv1.RegisterProcessRequest) bool {
	hello := s.node.SurveyProcesses(ctx, []string{request.GetName()})[request.GetName()].Hello
	return hello != nil && hello.GetAdvertiseAddress() != request.GetAddress()
}
