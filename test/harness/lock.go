package harness

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// lockVariable tells a test binary that its parent has locked its cores, and has reserved its processes.
const lockVariable = "POLLARD_TEST_HAS_LOCK"

// lockCores waits until no other test package that starts clusters is running on one of cores, so that machineBudget is
// their only budget. cores must be ascending, which rules out a deadlock.
func lockCores(directory string, cores []int) (unlock func(), err error) {
	var unlocks []func()
	unlock = func() {
		for _, unlockCore := range unlocks {
			unlockCore()
		}
	}
	if os.Getenv(lockVariable) != "" {
		return unlock, nil
	}
	for _, core := range cores {
		unlockCore, err := lockFile(filepath.Join(directory, fmt.Sprintf("core-%d.lock", core)))
		if err != nil {
			unlock()
			return nil, err
		}
		unlocks = append(unlocks, unlockCore)
	}
	return unlock, os.Setenv(lockVariable, "1")
}

// lockFile waits for an exclusive lock on path, and creates the file if it is missing.
func lockFile(path string) (unlock func(), err error) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	unlock = func() { _ = file.Close() } // Nothing was written.
	if syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil {
		fmt.Println("waiting for the test package that has locked", path)
		if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX); err != nil {
			unlock()
			return nil, fmt.Errorf("lock %s: %w", path, err)
		}
	}
	return unlock, nil
}
