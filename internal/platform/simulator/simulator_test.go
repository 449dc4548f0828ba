package simulator

import (
	"errors"
	"io"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// exchangeMessages sends the numbers below 200 and returns those that arrived.
func exchangeMessages(seed uint64, configure func(*Network)) []uint64 {
	scheduler := NewScheduler(seed)
	network := scheduler.NewNetwork()
	sender := network.Attach(scheduler.NewProcess(), wire.Peer{Name: "sender"})
	var received []uint64
	network.Attach(scheduler.NewProcess(), wire.Peer{Name: "receiver"}).Handler = func(_ wire.Peer, message proto.Message) bool {
		received = append(received, message.(*wire.Config).GetVersion())
		return true
	}
	configure(network)
	for version := range uint64(200) {
		sender.Send("receiver", &wire.Config{Version: version})
	}
	scheduler.RunFor(time.Minute)
	return received
}

func TestNetworkFaultsDependOnlyOnSeed(t *testing.T) {
	if received := exchangeMessages(1, func(*Network) {}); len(received) != 200 || !slices.IsSorted(received) {
		t.Errorf("without faults received %v, expected 0 to 199 in order", received)
	}
	if received := exchangeMessages(1, func(n *Network) { n.Isolate("receiver") }); len(received) != 0 {
		t.Errorf("an isolated process received %v", received)
	}
	addFaults := func(n *Network) { n.LossProbability, n.DuplicateProbability, n.DelayProbability = 0.1, 0.1, 0.1 }
	received := exchangeMessages(1, addFaults)
	distinct := slices.Compact(slices.Sorted(slices.Values(received)))
	if slices.IsSorted(received) || len(distinct) == 200 || len(distinct) == len(received) {
		t.Errorf("received %v, expected reordering, loss and duplicates", received)
	}
	if !slices.Equal(received, exchangeMessages(1, addFaults)) || slices.Equal(received, exchangeMessages(2, addFaults)) {
		t.Error("expected the same messages for the same seed only")
	}
}

func TestPauseDelaysTasksAndFailDropsThem(t *testing.T) {
	scheduler := NewScheduler(1)
	process := scheduler.NewProcess()
	loop, failure := process.NewLoop(""), errors.New("failure")
	var finished []string
	loop.AfterFunc(time.Second, func() { finished = append(finished, "timer") })
	loop.AfterFunc(time.Second, func() { finished = append(finished, "cancelled") })()
	loop.AfterFunc(3*time.Second, func() {
		loop.Post(func() { loop.Fail(failure) })
		loop.Post(func() { finished = append(finished, "after failure") })
	})
	process.Pause()
	scheduler.RunFor(2 * time.Second)
	if len(finished) != 0 {
		t.Fatalf("a paused process ran %v", finished)
	}
	process.Resume()
	scheduler.RunFor(time.Minute)
	if !slices.Equal(finished, []string{"timer"}) || !errors.Is(process.Err(), failure) {
		t.Errorf("ran %v and stopped with %v, expected only the timer and the failure", finished, process.Err())
	}
}

func TestPowerLossKeepsSyncedDataAndTearsTheRest(t *testing.T) {
	sizes := map[int]bool{}
	for seed := range uint64(50) {
		scheduler := NewScheduler(seed)
		disk, process := scheduler.NewDisk(), scheduler.NewProcess()
		fs := disk.Mount(process)
		file := must(fs.Create("log", vfs.WriteCategoryUnspecified))
		must(file.Write([]byte("synced")))
		must(file, file.Sync())
		syncAndClose(must(fs.OpenDir("")))
		must(file.Write([]byte("123")))
		disk.IsFull = true
		if _, err := file.Write([]byte("x")); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("a write to a full disk returned %v", err)
		}
		process.Kill()
		if err := file.Sync(); err == nil {
			t.Fatal("a killed process synced a file")
		}
		disk.LosePower()
		content := string(must(io.ReadAll(must(disk.Mount(scheduler.NewProcess()).Open("log")))))
		if len(content) < len("synced") || !strings.HasPrefix("synced123", content) {
			t.Fatalf("seed %d: file has %q after a power loss", seed, content)
		}
		sizes[len(content)] = true
	}
	if len(sizes) != 4 {
		t.Errorf("file sizes are %v, expected each of 6 to 9", sizes)
	}
}
