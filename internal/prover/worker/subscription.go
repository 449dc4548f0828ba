package worker

import (
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/prover"
)

// subscriber is a node that gets a job's result. While its lease lasts it also gets progress reports, and the job keeps its worker.
type subscriber struct {
	node     string
	leaseEnd time.Time
	// sentLogBytes is the length of the log that the node has been sent or has supplied.
	sentLogBytes, unreportedTicks int
}

func (s *subscriber) hasLease(now time.Time) bool { return now.Before(s.leaseEnd) }

func (j *runningJob) findSubscriber(node string) *subscriber {
	for _, candidate := range j.subscribers {
		if candidate.node == node {
			return candidate
		}
	}
	return nil
}

// renewLease subscribes node if necessary. A new subscriber asks for the part of the log that it lacks.
func (s *Server) renewLease(j *runningJob, node string) *subscriber {
	renewed := j.findSubscriber(node)
	if renewed == nil {
		renewed = &subscriber{node: node, sentLogBytes: len(j.progress.Load().Log)}
		j.subscribers = append(j.subscribers, renewed)
	}
	renewed.leaseEnd = s.options.Loop.Now().Add(leaseTimeout + s.jitters[node])
	return renewed
}

// isOrphaned reports whether no node has a lease. Such a job continues for the shard's next leader until its worker is needed.
func (j *runningJob) isOrphaned(now time.Time) bool {
	return !slices.ContainsFunc(j.subscribers, func(s *subscriber) bool { return s.hasLease(now) })
}

func (s *Server) handleSubscription(node string, subscription *wire.ProofSubscription) {
	if job := s.findJob(subscription.GetJobId()); job != nil {
		renewed := s.renewLease(job, node)
		if subscription.ResendOffset != nil {
			renewed.sentLogBytes = int(min(subscription.GetResendOffset(), uint64(renewed.sentLogBytes)))
		}
	} else if proof := s.endedJobs.GetProof(subscription.GetJobId()); proof != nil {
		s.sendResult(node, &wire.ProofResult{JobId: subscription.GetJobId(), Outcome: &wire.ProofResult_Proof{Proof: proof}})
	}
}

func (s *Server) handleCancellation(node string, jobID uint64) {
	job := s.findJob(jobID)
	if job == nil || job.findSubscriber(node) == nil {
		return
	}
	job.subscribers = slices.DeleteFunc(job.subscribers, func(other *subscriber) bool { return other.node == node })
	if job.isOrphaned(s.options.Loop.Now()) {
		job.isStopped.Store(true)
	}
}

func (s *Server) handleAdoption(node string, adoption *wire.ProofAdoption) {
	now := s.options.Loop.Now()
	reply := &wire.ProofAdoptionReply{Shard: adoption.GetShard(), EndedJobs: s.endedJobs.ListAdoptedRecords(adoption)}
	for _, job := range s.jobs {
		if job.record.GetShard() != adoption.GetShard() || job.isStopped.Load() {
			continue
		}
		for _, former := range job.subscribers {
			former.leaseEnd = now
		}
		if prover.IsAdopted(job.record, adoption) {
			s.renewLease(job, node)
			reply.RunningJobs = append(reply.RunningJobs, job.record)
		}
	}
	s.options.Network.Send(node, reply)
}

// stopOrphanedJobs frees one worker for each waiting run. It keeps the intermediate values for a late adoption.
func (s *Server) stopOrphanedJobs() {
	now, neededCount := s.options.Loop.Now(), s.queue.countWaitingRuns()
	for _, job := range s.jobs {
		if job.isStopped.Load() {
			neededCount--
		}
	}
	for _, job := range s.jobs {
		if neededCount > 0 && !job.isStopped.Load() && job.isOrphaned(now) {
			neededCount--
			job.isStopped.Store(true)
			s.endedJobs.PutRecord(prover.CopyJobRecord(job.record, job.buildProgress(0, now), nil))
		}
	}
}
