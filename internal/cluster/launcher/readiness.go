package launcher

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	readinessPollInterval = 50 * time.Millisecond
	progressInterval      = 3 * time.Second
	statusTimeout         = 5 * time.Second
	// shardStallTimeout is how long Start waits for shards whose replicas make no progress. It exceeds the
	// 10 s after which the third replica claims a shard's first epoch.
	shardStallTimeout = 15 * time.Second
)

// unreadyShardsError means that all processes answer and have opened their data, but some shards lack a
// leader or a replica.
type unreadyShardsError struct {
	readyCount, shardCount int
	// progress changes with the state or the newest block of any of those shards' replicas.
	progress string
}

func (e *unreadyShardsError) Error() string {
	return fmt.Sprintf("%d of %d shards are ready", e.readyCount, e.shardCount)
}

// WaitUntilReady returns once each endpoint of config reports that every shard has a leader and all its
// replicas, that every orderer votes and that a prover answers, unless all are revoked. It calls reportProgress every few
// seconds until then. It skips the endpoint of a node that the chain does not list.
func WaitUntilReady(ctx context.Context, config client.Config, reportProgress func(reason error)) error {
	nextReport := time.Now().Add(progressInterval)
	for remaining := slices.Clone(config.Endpoints); len(remaining) > 0; {
		config.Endpoints = remaining[:1]
		status, reason := checkEndpoint(ctx, config)
		switch {
		case reason == nil:
			remaining = slices.DeleteFunc(remaining[1:], func(endpoint string) bool { return !hasEndpoint(status, endpoint) })
			continue
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case connect.CodeOf(reason) == connect.CodeUnauthenticated:
			return fmt.Errorf("put a valid token in client.json: %w", reason)
		case time.Now().After(nextReport):
			reportProgress(reason)
			nextReport = time.Now().Add(progressInterval)
		}
		remaining = append(remaining[1:], remaining[0])
		time.Sleep(readinessPollInterval)
	}
	return nil
}

// waitUntilUsable is WaitUntilReady, but does not let a halted shard keep the others from being used.
func (l *Launcher) waitUntilUsable(ctx context.Context, config client.Config) error {
	ctx, stopWaiting := context.WithCancelCause(ctx)
	defer stopWaiting(nil)
	progress, progressTime := "", time.Now()
	err := WaitUntilReady(ctx, config, func(reason error) {
		l.logger.Print("Waiting: ", reason)
		switch unready, isUnready := errors.AsType[*unreadyShardsError](reason); {
		case !isUnready:
			progress = ""
		case unready.progress != progress:
			progress, progressTime = unready.progress, time.Now()
		case time.Since(progressTime) >= shardStallTimeout:
			stopWaiting(reason)
		}
	})
	if _, isUnready := errors.AsType[*unreadyShardsError](err); isUnready {
		l.logger.Printf("Warning: only %v. 'pollard status' has the details.", err)
		return nil
	}
	return err
}

func hasEndpoint(status *pollardv1.GetStatusResponse, endpoint string) bool {
	return slices.ContainsFunc(status.GetNodes(), func(node *pollardv1.NodeStatus) bool { return node.GetEndpoint() == endpoint })
}

func checkEndpoint(ctx context.Context, config client.Config) (*pollardv1.GetStatusResponse, error) {
	ledger, err := client.New(config, client.Options{DisableDiscovery: true, Timeout: statusTimeout})
	if err != nil {
		return nil, err
	}
	defer ledger.Close()
	status, err := ledger.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	if !hasEndpoint(status, config.Endpoints[0]) {
		return nil, fmt.Errorf("the chain does not have the endpoint %s of %s", config.Endpoints[0], status.GetNode())
	}
	if err = checkStatus(status); err != nil && len(status.GetProblems()) > 0 {
		err = fmt.Errorf("%w; %s", err, status.GetProblems()[0])
	}
	return status, err
}

func checkStatus(status *pollardv1.GetStatusResponse) error {
	for _, orderer := range status.GetOrderers() {
		if !orderer.GetReachable() {
			return fmt.Errorf("%s is not reachable", orderer.GetName())
		}
		if orderer.GetWaitingFor() != "" {
			return fmt.Errorf("%s waits for %s", orderer.GetName(), orderer.GetWaitingFor())
		}
	}
	// If every prover is revoked, a new one can be added only through the running cluster.
	hasProver := slices.ContainsFunc(status.GetProvers(), func(prover *pollardv1.ProverStatus) bool { return !prover.GetRevoked() })
	if hasProver && !slices.ContainsFunc(status.GetProvers(), (*pollardv1.ProverStatus).GetReachable) {
		return errors.New("no prover is reachable")
	}
	return checkShards(status.GetShards())
}

func checkShards(shards []*pollardv1.ShardStatus) error {
	unready := &unreadyShardsError{shardCount: len(shards)}
	for _, shard := range shards {
		if slices.ContainsFunc(shard.GetReplicas(), (*pollardv1.ReplicaStatus).GetLeading) &&
			!slices.ContainsFunc(shard.GetReplicas(), func(replica *pollardv1.ReplicaStatus) bool {
				return replica.GetState() != wire.ReplicaReady && replica.GetState() != wire.ReplicaCopyingHistory
			}) {
			unready.readyCount++
			continue
		}
		for _, replica := range shard.GetReplicas() {
			if !slices.Contains([]string{wire.ReplicaReady, wire.ReplicaCopyingHistory, wire.ReplicaCatchingUp, wire.ReplicaRepairing}, replica.GetState()) {
				return fmt.Errorf("shard %d on %s is %s", shard.GetShard(), replica.GetNode(), replica.GetState())
			}
			unready.progress += fmt.Sprintln(shard.GetShard(), replica.GetState(), replica.GetNumber())
		}
	}
	if unready.readyCount < len(shards) {
		return unready
	}
	return nil
}
