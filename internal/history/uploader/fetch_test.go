package uploader

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/history/locationtest"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
)

var errInjected = errors.New("injected failure")

// backlogUpload is a simulated uploader that finds all blocks of its source final.
type backlogUpload struct {
	*simulator.Scheduler
	cluster *remoteCluster
	objects *objectstoretest.Memory
	service *Service
}

func newBacklogUpload(source *locationtest.PeakChain, seed uint64) *backlogUpload {
	u := &backlogUpload{Scheduler: simulator.NewScheduler(seed), objects: objectstoretest.New("memory")}
	process := u.NewProcess()
	process.MaxWorkDelay = 500 * time.Millisecond
	u.cluster = newRemoteCluster(source, process.NewLoop("history"), u.objects)
	u.cluster.setHeight(len(source.Raw))
	u.service = u.cluster.startService("node-1", u.objects)
	return u
}

// requireAllBlocks also requires that no error but errInjected occurs.
func (u *backlogUpload) requireAllBlocks(t *testing.T) {
	t.Helper()
	expected := u.cluster.source.Raw
	u.RunUntil(10*time.Minute, func() bool {
		status := u.service.GetStatus()
		return int(status.UploadedHeight) == len(expected) || status.Err != nil && !errors.Is(status.Err, errInjected)
	})
	if int(u.service.GetStatus().UploadedHeight) != len(expected) {
		t.Fatalf("the status is %+v, expected height %d", u.service.GetStatus(), len(expected))
	}
	head, err := location.Open(t.Context(), u.objects.Connect())
	requireNoError(t, err)
	for raw, err := range head.ReadBlocks(t.Context(), 1, head.Height) {
		requireNoError(t, err)
		if !proto.Equal(raw, expected[0]) {
			t.Fatalf("the location has the block %v, expected %v", raw, expected[0])
		}
		expected = expected[1:]
	}
}

func TestNextStepIsFetchedDuringAWrite(t *testing.T) {
	u := newBacklogUpload(locationtest.NewPeakChain(t, 2, maxStepBlocks, 1), 1)
	u.cluster.roundTrip = time.Microsecond
	var requestedHeight, requestedAtFirstChunk block.Height
	u.cluster.checkRead = func(height block.Height) error {
		requestedHeight = max(requestedHeight, height)
		return nil
	}
	u.objects.Hook = func(_ objectstoretest.Operation, name string) error {
		if strings.HasPrefix(name, "blocks/000000/000001-") {
			requestedAtFirstChunk = requestedHeight
		}
		return nil
	}
	u.requireAllBlocks(t)
	if requestedAtFirstChunk != 2*maxStepBlocks {
		t.Errorf("height %d was requested when the first chunk was written, expected %d", requestedAtFirstChunk, 2*maxStepBlocks)
	}
}

func TestPrefetchedBlocksSurviveFailuresAndConflicts(t *testing.T) {
	source := locationtest.NewPeakChain(t, 2, 3*maxStepBlocks/2, 1)
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			u := newBacklogUpload(source, seed)
			drawError := func() error { return map[bool]error{true: errInjected}[u.DrawBool(0.1)] }
			u.cluster.checkRead = func(block.Height) error { return drawError() }
			u.objects.Hook = func(operation objectstoretest.Operation, name string) error {
				if operation == objectstoretest.BeforeWrite && strings.HasPrefix(name, "blocks/") && u.DrawBool(0.2) {
					appendCompetingBlock(t, u.objects.Connect(), source.Raw)
				}
				if operation < objectstoretest.BeforeWrite {
					return nil
				}
				return drawError()
			}
			u.requireAllBlocks(t)
		})
	}
}

// appendCompetingBlock writes the next manifest, with one more of blocks, unless the location is empty.
func appendCompetingBlock(t *testing.T, objects *objectstoretest.Memory, blocks []*pollardv1.RawBlock) {
	head, err := location.OpenOrEmpty(t.Context(), objects)
	if err == nil && !head.IsEmpty() {
		var writer *location.Writer
		if writer, err = location.OpenWriter(t.Context(), head, head); err == nil {
			err = errors.Join(writer.AppendBlocks(t.Context(), blocks[head.Height:][:1]), writer.Commit(t.Context()))
		}
	}
	if err != nil {
		t.Error(err)
	}
}

func TestFetchLimitsTheRequestedWeight(t *testing.T) {
	source := locationtest.NewPeakChain(t, 2, maxStepWeight/block.MaxWeight/2, 1)
	scheduler, objects := simulator.NewScheduler(1), objectstoretest.New("memory")
	cluster := newRemoteCluster(source, scheduler.NewProcess().NewLoop("history"), objects)
	service := cluster.startService("node-1", objects)
	service.startSession(objects.String())
	var records []client.ChainRecord
	for _, entry := range source.Entries {
		entry.Header.Weight = block.MaxWeight
		records = append(records, client.ChainRecord{Entry: entry})
	}
	var requestedHeight block.Height
	cluster.checkRead = func(height block.Height) error {
		requestedHeight = max(requestedHeight, height)
		return nil
	}
	fetchedCount := 0
	service.session.fetchBodies(records, func(blocks []*pollardv1.RawBlock, _ error) { fetchedCount += len(blocks) })
	// The last request has every second height.
	if limit := block.Height(maxRequestedWeight/block.MaxWeight + 4); requestedHeight > limit {
		t.Errorf("height %d was requested before any answer, expected at most %d", requestedHeight, limit)
	}
	scheduler.RunFor(time.Second)
	if fetchedCount != len(records) {
		t.Errorf("the fetch has returned %d blocks, expected %d", fetchedCount, len(records))
	}
}

func TestStepWeightFollowsTheRate(t *testing.T) {
	for duration, expected := range map[time.Duration]int{
		time.Millisecond: maxStepWeight, uploadInterval / 2: 2 * minStepWeight, time.Minute: minStepWeight,
	} {
		var limits stepLimits
		limits.recordStep(minStepWeight, duration)
		if actual := limits.getWeight(); actual != expected {
			t.Errorf("the weight after a step of %v is %d, expected %d", duration, actual, expected)
		}
	}
}
