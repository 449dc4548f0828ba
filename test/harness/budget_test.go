package harness

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// startReservation returns a channel that receives the release function once the reservation is granted.
func startReservation(b *processBudget, testName string, count int) <-chan func() {
	granted := make(chan func(), 1)
	go func() { granted <- b.admit(testName, count) }()
	time.Sleep(arrivalDelay)
	synctest.Wait()
	return granted
}

func TestBudgetAdmitsATestOnlyIfItFits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newProcessBudget(3 * DefaultProcessCount)
		b.reservePermanently(DefaultProcessCount)
		b.admit("TestA", 4)
		releaseB := b.admit("TestB", DefaultProcessCount)
		// A subtest of a running test exceeds the capacity without waiting.
		b.admit("TestA/restore", DefaultProcessCount+1)
		b.addRunning("TestA/restore", DefaultProcessCount+1)
		stopProcess := func() { b.addRunning("TestA/restore", -1) }
		granted := startReservation(b, "TestAB", DefaultProcessCount)
		for _, release := range []func(){releaseB, stopProcess} {
			if len(granted) > 0 {
				t.Fatalf("a test was admitted beside %d processes, with a capacity of %d", b.sumDemands(), b.capacity)
			}
			release()
			synctest.Wait()
		}
		if len(granted) == 0 {
			t.Fatalf("no test was admitted beside %d processes", b.sumDemands())
		}
	})
}

func TestBudgetOfASmallMachineAdmitsOneTestAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newProcessBudget(1)
		release := b.admit("TestA", DefaultProcessCount)
		granted := startReservation(b, "TestB", DefaultProcessCount)
		if len(granted) > 0 {
			t.Fatal("two tests were admitted")
		}
		release()
		<-granted
	})
}

func TestBudgetAdmitsTheLargestTestThatFits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, start := newProcessBudget(12), time.Now()
		var tests sync.WaitGroup
		for name, test := range map[string]struct{ count, expectedRound int }{
			"TestAlone": {WholeMachine, 0}, "TestLarge": {10, 1}, "TestSmall": {2, 1}, "TestMedium": {6, 2},
		} {
			tests.Go(func() {
				defer b.admit(name, test.count)()
				if round := int(time.Since(start) / time.Second); round != test.expectedRound {
					t.Errorf("%s ran in round %d, expected %d", name, round, test.expectedRound)
				}
				time.Sleep(time.Duration(100+min(test.count, 12)) * 10 * time.Millisecond)
			})
		}
		tests.Wait()
	})
}
