package wallet

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// trace is the path to a World, from its last step backwards. The first World has a nil trace.
type trace struct {
	previous *trace
	last     *step
}

// wrapError appends the steps to err.
func (t *trace) wrapError(err error) error {
	var lines []string
	for ; t != nil; t = t.previous {
		lines = append(lines, t.last.String())
	}
	slices.Reverse(lines)
	return fmt.Errorf("%w\nafter %d steps:\n\t%s", err, len(lines), strings.Join(lines, "\n\t"))
}

// Explore calls visit with every reachable World, breadth first, and returns their number. It stops at the first broken
// invariant, whose error has a shortest trace.
func Explore(scenario *Scenario, variant Variant, visit func(*World)) (stateCount int, _ error) {
	type node struct {
		world *World
		path  *trace
	}
	steps, first := scenario.listSteps(), newWorld(scenario, variant)
	visited := map[uint64]bool{first.computeHash(): true}
	for queue := []node{{world: first}}; len(queue) > 0; queue = queue[1:] {
		current, isIdle := queue[0], true
		visit(current.world)
		for index := range steps {
			next, err := current.world.applyStep(steps[index])
			if next == nil {
				continue
			}
			path := &trace{current.path, &steps[index]}
			if err != nil {
				return len(visited), path.wrapError(err)
			}
			isIdle = isIdle && !steps[index].isAutomatic()
			if hash := next.computeHash(); !visited[hash] {
				visited[hash], queue = true, append(queue, node{next, path})
			}
		}
		if isIdle {
			if err := current.world.checkTermination(); err != nil {
				return len(visited), current.path.wrapError(err)
			}
		}
	}
	return len(visited), nil
}

// Simulate tries attemptCount random steps, and then only the ledger's own until none is left. It returns the last World.
func Simulate(scenario *Scenario, variant Variant, random *rand.Rand, attemptCount int) (*World, error) {
	steps, world := scenario.listSteps(), newWorld(scenario, variant)
	var path *trace
	tryStep := func(chosen *step) (isEnabled bool, _ error) {
		next, err := world.applyStep(*chosen)
		if next != nil {
			world, path = next, &trace{path, chosen}
		}
		return next != nil, err
	}
	// Requests become known in their order, so that most find the hold or payment that they name.
	shardStepCount := slices.IndexFunc(steps, func(s step) bool { return s.request != nil })
	for attempt := range attemptCount {
		index := random.IntN(shardStepCount)
		if random.IntN(3) == 0 {
			knownCount := 1 + (len(steps)-shardStepCount)*attempt/attemptCount
			index = shardStepCount + knownCount - 1 - random.IntN(min(knownCount, 1+random.IntN(16)))
		} else if isRare := steps[index].shard < 0 || steps[index].kind == stepDrop; isRare && random.IntN(attemptCount) >= 200 {
			continue
		}
		if _, err := tryStep(&steps[index]); err != nil {
			return world, path.wrapError(err)
		}
	}
	for isIdle := false; !isIdle; {
		isIdle = true
		for index := range steps {
			if !steps[index].isAutomatic() {
				continue
			}
			isEnabled, err := tryStep(&steps[index])
			if err != nil {
				return world, path.wrapError(err)
			}
			isIdle = isIdle && !isEnabled
		}
	}
	if err := world.checkTermination(); err != nil {
		return world, path.wrapError(err)
	}
	return world, nil
}
