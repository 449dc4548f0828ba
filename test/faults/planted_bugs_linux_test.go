package faults

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/test/harness"
)

// edit replaces the only occurrence of search in a file under internal/.
type edit struct{ file, search, replacement string }

// plantedBug changes the code for one build. The scenario must then fail with output
// that matches the regular expression expected.
type plantedBug struct {
	name, scenario, expected string
	edits                    []edit
	// flags are further flags of the scenario's run.
	flags []string
}

// stallFlags shorten the wait for a cluster that stops instead of answering wrongly. expected then names the
// cause, so that a slow machine does not pass for a detection.
var stallFlags = []string{"-wait-timeout=30s"}

var plantedBugs = []plantedBug{
	{
		name: "NoFencing",
		edits: []edit{
			{"ordering/chain/adoption.go", "&& header.Epoch != s.Epoch:", "&& header.Epoch > s.Epoch:"},
			// Without this edit the body is gone, so the shard stops instead of answering wrongly.
			{"shard/store/saved.go", "isExcluded(saved.epoch, saved.number) ||", ""},
			// Without this edit the new leader stops its node at the unexpected block.
			{"shard/replica/leadership.go", "t.standby.commitRate +=", "if entry.Header.Epoch < t.env.getStatus().Epoch { t.resign() }; t.standby.commitRate +="},
		},
		scenario: "DelayDeposedLeader", expected: "violations of rule acceptance", flags: stallFlags,
	},
	{
		name: "FinalReceiptBeforeCommit",
		edits: []edit{
			{"shard/router/confirmation.go", "r.queueUpdate(current, position, &slot.pending)", "early := slot.pending; early.MarkOrdered(r.status.Height); r.queueUpdate(current, position, &early)"},
		},
		scenario: "KillAll", expected: "violations of rule finality",
	},
	{
		name: "RepeatedCredit",
		edits: []edit{
			{"ledger/state/transition.go", "s.inboxHeight = segment.Height", "s.inboxHeight = segment.Height; if first := segment.Credits[0]; first.Amount < 10 { _, _ = s.creditAccount(first.To, first.Amount, true); s.getSums(first.To.Asset(s.shardCount)).totalMoney -= first.Amount }"},
		},
		scenario: "PauseAll", expected: "violations of rule supply",
	},
	{
		name: "SkippedBodyWrite",
		edits: []edit{
			{"shard/store/log.go", "l.committer.Commit(done)", "l.jobs.options.Loop.Post(done)"},
			// Without this edit the write of each commit record also writes the bodies before it.
			{"shard/store/log.go", "if l.committer.CountWaiting() == 0 {", "if false {"},
			{"shard/store/log.go", "func (l *blockLog) isDurable(start logPosition) bool {", "func (l *blockLog) isDurable(start logPosition) bool { return true;"},
		},
		scenario: "KillAll", expected: "no reachable replica has supplied the body of ordered block", flags: stallFlags,
	},
	{
		name: "StaleRead",
		edits: []edit{
			{"ordering/client/reads.go", "if len(r.unconfirmed) >= maxPendingRequests {", "if view := c.View(); view != nil { done(view.Height, nil); return } else if len(r.unconfirmed) >= maxPendingRequests {"},
		},
		scenario: "IsolateLeaders", expected: "violations of rule linearizability\\s+.* is Illegal",
	},
	{
		name: "IDForgottenAtFailover",
		edits: []edit{
			// Only transfers without a link are forgotten, since a repeated hold or escrow stops the node before the checker sees it.
			{"shard/leader/decision.go", "case input != nil && input.Recorded != nil:", "case input != nil && input.Recorded != nil && (input.Outcome.Epoch == e.env.Epoch || operation.Kind != block.KindTransfer || operation.GetDetails().Link.Count > 0 || operation.GetStage() != block.StageNone):"},
			{"shard/leader/decision.go", "case input != nil && input.Outcome != receipt.Receipt{}:", "case input != nil && input.Recorded == nil && input.Outcome != receipt.Receipt{}:"},
		},
		scenario: "PauseLeaders", expected: "violations of rule identity",
	},
	{
		name: "RejectionWithoutCatchUp",
		edits: []edit{
			{"shard/leader/decision.go", "case !e.confirmer.isConfirmed(current):", "case false:"},
		},
		scenario: "DelayChainToNode", expected: "violations of rule execution",
	},
	{
		name: "RejectionOnUnorderedDebits",
		edits: []edit{
			{"shard/leader/ordering_wait.go", "case isRejected:", "case isRejected || true:"},
		},
		scenario: "KillAll", expected: "does not show the cause",
	},
	{
		name: "RefusalAfterForward",
		edits: []edit{
			{"shard/router/submit.go", "case slot.wasForwarded:", "case false:"},
		},
		scenario: "LoseForwardReply", expected: "violations of rule refusal",
	},
	{
		name: "UnconfirmedPendingReceipt",
		edits: []edit{
			{"shard/router/confirmation.go", "slot.isConfirmed = slot.isUnproposed", "slot.isConfirmed = current != nil || slot.isUnproposed"},
		},
		scenario: "AskStaleLeaders", expected: "is pending, but .* was known to be ordered",
	},
	{
		name: "RejectionShowsClosureEarly",
		edits: []edit{
			{"ledger/receipt/receipt.go", "case !r.MayShowClosure():", "case r != nil:"},
		},
		scenario: "AskStaleLeaders", expected: "had shown that its payee is closed",
	},
	{
		name: "UnreportedDrop",
		edits: []edit{
			{"shard/leader/leader.go", "if lookup.Epoch != 0 && lookup.Epoch < l.env.Epoch", "if false"},
		},
		scenario: "KillAll", expected: "violations of rule acceptance",
	},
	{
		name: "DroppedBlockAdopted",
		edits: []edit{
			{"ordering/chain/adoption.go", "if !isOrderable ||", "if _ = isOrderable;"},
			{"shard/replica/cache.go", " || c.env.getStatus().IsExcluded(cached.id.Epoch, cached.id.Number)", ""},
		},
		scenario: "OfferDroppedBlocks", expected: "violations of rule acceptance", flags: stallFlags,
	},
	{
		name: "AdoptedIDsSkipped",
		edits: []edit{
			// Holds stay indexed, since a repeated one stops the node before the checker sees it.
			{"shard/leader/backlog.go", "b.indexOperation(&sealed.Body.Operations[position],", "skipped := sealed.Body.Operations[position]; if skipped.Kind == block.KindTransfer { skipped.From = 0 }; b.indexOperation(&skipped,"},
		},
		scenario: "HandOverWithoutProofs", expected: "violations of rule (identity|acceptance)", flags: stallFlags,
	},
	{
		name: "AdoptedSingleCopySubmitted",
		edits: []edit{
			{"shard/leader/submitter.go", "if !s.backlog.findBlock(next).isDurable(s.env) {", "if sealed := s.backlog.findBlock(next); !sealed.OpenTime.IsZero() && !sealed.isDurable(s.env) {"},
		},
		scenario: "AdoptSingleCopy", expected: "a block with a single durable copy was ordered",
	},
	{
		name: "NoRequiredPosition",
		edits: []edit{
			{"ordering/recovery/recovery.go", "return wire.MaxPosition(r.found, r.exposed)", "r.isRecovered = true; return nil"},
			// These further guards would halt the orderer before its fork reaches a node.
			{"ordering/orderer/lost_entries.go", "if isComplete && (", "if false && isComplete && ("},
			{"ordering/orderer/lost_entries.go", "if exposed == nil ||", "if true ||"},
		},
		scenario: "OldDiskOfLastOrderer", expected: "chain differs from the one that node-. has followed", flags: stallFlags,
	},
	{
		name:     "RequestOvertakesFinalCredit",
		edits:    []edit{{"shard/leader/decision.go", "return !e.confirmer.isConfirmed(current) && e.sealer", "return false && e.sealer"}},
		scenario: "OrderRequests", expected: "was consumed with the diversion",
	},
	{
		name:     "UnorderedStream",
		edits:    []edit{{"gateway/submission/stream.go", "if !request.GetUnordered() {", "if false {"}},
		scenario: "OrderRequests", expected: "group in the previous batch awaited",
	},
	{
		name:     "EarlyEscrow",
		edits:    []edit{{"shard/linking/steps.go", "if sum.delay > maxGroupDelay {", "if false {"}},
		scenario: "OrderRequests", expected: "rounds before its own",
	},
	{
		name:     "UnvalidatedLink",
		edits:    []edit{{"gateway/convert/batch.go", "errs[position] = member.Validate()", ""}},
		scenario: "OrderRequests", expected: "belongs to an invalid group",
	},
}

func TestPlantedBugs(t *testing.T) {
	t.Parallel()
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			runIfSelected(t, false)
			harness.WaitForCapacity(t, scenario{}.countProcesses())
			command := exec.CommandContext(t.Context(), os.Args[0], append([]string{"-all", "-test.run=^TestScenarios$/^" + bug.scenario + "$"}, bug.flags...)...)
			command.Env = append(os.Environ(), harness.BinaryVariable+"="+harness.BuildWithEdits(t, bug.listEdits()))
			output, err := command.CombinedOutput()
			evidence := regexp.MustCompile(".*(" + bug.expected + ").*").Find(output)
			if err == nil || evidence == nil {
				harness.Fatalf(t, "scenario %s ended with error %v, expected a failure that matches %q:\n%s", bug.scenario, err, bug.expected, output)
			}
			t.Log("detected:", strings.TrimSpace(string(evidence)))
		})
	}
}

func TestPlantedBugEditsMatchTheSource(t *testing.T) {
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) { harness.RequireEditsMatch(t, bug.listEdits()) })
	}
}

func (bug plantedBug) listEdits() []harness.Edit {
	var edits []harness.Edit
	for _, change := range bug.edits {
		edits = append(edits, harness.Edit{File: change.file, Search: change.search, Replacement: change.replacement})
	}
	return edits
}
