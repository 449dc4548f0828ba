package dispatcher

import (
	"bytes"
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/prover"
)

// adoption is a new leader's search for the jobs of the blocks that it takes over. Each job that is found joins
// Dispatcher.jobs without blocks, so its reports, its lease and its result are handled as usual. The adopted blocks
// get no new job until all of them are enqueued and the provers have answered. Each is then attached to a job that was
// found, or waits for a worker like any other.
type adoption struct {
	shard  block.ShardID
	hashes []block.Hash
	// blocks are the adopted blocks that have been enqueued, the last at enqueueTick.
	blocks      run
	enqueueTick int
	// isEnqueued means that no further adopted block will come.
	isEnqueued bool
	// unanswered has the provers that were asked at startTick and have not answered. The wait for them ends at deadlineTick.
	unanswered                          []*remoteProver
	askedCount, startTick, deadlineTick int
}

// Adopt announces the unordered blocks, oldest first, that this node takes over from the shard's previous leader, and
// replaces all earlier calls for the shard. The caller then enqueues those that are still unordered. They get the results
// of the jobs that the previous leader started.
func (d *Dispatcher) Adopt(shard block.ShardID, headerHashes []block.Hash) {
	added := &adoption{shard: shard, hashes: headerHashes}
	request := &wire.ProofAdoption{Shard: uint32(shard), HeaderHashes: prover.EncodeHashes(added.hashes)}
	d.ReleaseShard(shard)
	d.postChange(func() {
		var maxRoundTrip time.Duration
		for _, asked := range d.provers {
			if asked.isReachable() && asked.config.ServesShard(uint32(shard)) {
				d.options.Network.Send(asked.config.GetName(), request)
				if !d.isAnswerLate(asked, silenceTicks) {
					added.unanswered, maxRoundTrip = append(added.unanswered, asked), max(maxRoundTrip, asked.link.roundTrip.Get())
				}
			}
		}
		if len(added.hashes) == 0 {
			return
		}
		added.askedCount, added.startTick = len(added.unanswered), d.ticks
		added.deadlineTick = d.ticks + max(maxAdoptionTicks, countTicks(maxRoundTrip)+silenceTicks)
		d.adoptions = append(d.adoptions, added)
		for _, record := range d.copies.ListAdoptedRecords(request) {
			d.addFoundJob(record)
		}
	})
}

func (d *Dispatcher) findAdoption(shard block.ShardID) *adoption {
	if index := slices.IndexFunc(d.adoptions, func(a *adoption) bool { return a.shard == shard }); index >= 0 {
		return d.adoptions[index]
	}
	return nil
}

// addFoundJob merges record into its job. It returns nil if the job is of no use.
func (d *Dispatcher) addFoundJob(record *wire.ProofJobRecord) *job {
	found := d.findJob(record.GetId())
	if found == nil {
		if d.findAdoption(block.ShardID(record.GetShard())) == nil || !d.isAllowed(record) {
			return nil
		}
		found = newJob(prover.CopyJobRecord(record, nil, nil))
		found.isResumed = true
		d.registerJob(found)
	}
	found.progress, _ = prover.MergeProgress(found.progress, record.GetProgress())
	if record.GetProof() != nil {
		d.verifyProof(found, nil, record.GetProof())
	}
	return found
}

func (d *Dispatcher) handleAdoptionReply(sender *remoteProver, reply *wire.ProofAdoptionReply) {
	for _, record := range reply.GetEndedJobs() {
		d.addFoundJob(record)
	}
	for _, record := range reply.GetRunningJobs() {
		if found := d.addFoundJob(record); found != nil {
			d.confirmAttempt(found, sender)
		}
	}
	if a := d.findAdoption(block.ShardID(reply.GetShard())); a != nil {
		a.unanswered = slices.DeleteFunc(a.unanswered, func(asked *remoteProver) bool { return asked == sender })
		// Some provers may have failed together with the previous leader. The others show how long an answer takes.
		if 2*len(a.unanswered) <= a.askedCount {
			a.deadlineTick = min(a.deadlineTick, d.ticks+(d.ticks-a.startTick)+adoptionSlackTicks)
		}
		d.endAdoptions()
	}
}

// addBlock queues a block. Adopted blocks come first, and the chain may have ordered the first or omitted the last of them.
func (d *Dispatcher) addBlock(queued *queuedBlock) {
	d.blocks = append(d.blocks, queued)
	a := d.findAdoption(queued.header.Shard)
	if a == nil {
		return
	}
	index := slices.Index(a.hashes, queued.hash)
	if index >= 0 {
		queued.wait, a.blocks, a.enqueueTick = waitForAdoption, append(a.blocks, queued), d.ticks
	}
	a.isEnqueued = index < 0 || index == len(a.hashes)-1
	d.endAdoptions()
}

// endAdoptions attaches the blocks of each adoption that has nothing more to wait for.
func (d *Dispatcher) endAdoptions() {
	for _, a := range slices.Clone(d.adoptions) {
		isEnqueued := a.isEnqueued || len(a.blocks) > 0 && d.ticks-a.enqueueTick >= enqueueTimeoutTicks
		isAnswered := d.ticks >= a.deadlineTick || !slices.ContainsFunc(a.unanswered, func(asked *remoteProver) bool { return asked.isReachable() })
		if isEnqueued && isAnswered {
			d.adoptions = slices.DeleteFunc(d.adoptions, func(other *adoption) bool { return other == a })
			d.attachBlocks(a)
		}
	}
}

func (d *Dispatcher) attachBlocks(a *adoption) {
	for _, queued := range a.blocks {
		queued.wait = waitNone
	}
	for rest := a.blocks; len(rest) > 0; {
		found, count := d.selectFoundJob(rest)
		if found != nil {
			found.setBlocks(rest[:count])
			d.metrics.adoptedJobs.Inc()
		}
		rest = rest[max(count, 1):]
	}
	for _, job := range d.listJobs(a.shard) {
		switch {
		case len(job.blocks) == 0:
			d.removeJob(job)
		case job.proof != nil:
			d.acceptProof(job, job.proof)
		default:
			d.resolveFailures(job)
		}
	}
}

// selectFoundJob returns the most advanced job that starts with blocks[0], if any, and how many of blocks it covers. Jobs
// overlap if the previous leader packed blocks again after a failure.
func (d *Dispatcher) selectFoundJob(blocks run) (best *job, count int) {
	computeScore := func(candidate *job) float64 {
		switch {
		case candidate.proof != nil || candidate.verifyingCount > 0:
			return 2
		case len(candidate.attempts) > 0:
			return 1
		}
		return candidate.progress.GetFraction()
	}
	for _, candidate := range d.listJobs(blocks[0].header.Shard) {
		hashes, length := candidate.record.GetHeaderHashes(), 0
		for length < min(len(hashes), len(blocks)) && bytes.Equal(hashes[length], blocks[length].hash[:]) {
			length++
		}
		if length > 0 && (best == nil || computeScore(candidate) > computeScore(best)) {
			best, count = candidate, length
		}
	}
	return best, count
}

func (d *Dispatcher) listJobs(shard block.ShardID) []*job {
	return slices.DeleteFunc(slices.Clone(d.jobs), func(candidate *job) bool { return candidate.getShard() != shard })
}
