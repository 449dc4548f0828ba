// Package groupcommit lets the changes that arrive during one write share the next one.
package groupcommit

// Committer keeps at most one write in progress. Its user buffers the changes, and bounds them. All methods and
// callbacks run on one event loop.
type Committer struct {
	write     func(done func())
	callbacks []func()
	// isBusy is set from the start of a write until its last callback has returned.
	isBusy bool
}

// New returns a committer. write takes all buffered changes, and calls done on the loop once they are written:
// at once if there are none, and never if the write fails.
func New(write func(done func())) *Committer { return &Committer{write: write} }

// Commit runs callback once all changes buffered so far are written. Callbacks run in the order of these calls.
func (c *Committer) Commit(callback func()) {
	c.callbacks = append(c.callbacks, callback)
	c.maybeStartWrite()
}

// CountWaiting returns the number of callbacks whose write has not started.
func (c *Committer) CountWaiting() int { return len(c.callbacks) }

func (c *Committer) maybeStartWrite() {
	if c.isBusy || len(c.callbacks) == 0 {
		return
	}
	callbacks := c.callbacks
	c.callbacks, c.isBusy = nil, true
	c.write(func() {
		for _, callback := range callbacks {
			callback()
		}
		c.isBusy = false
		c.maybeStartWrite()
	})
}
