package wire

import "time"

// GetProofTime returns ProofTimeMicros as a duration.
func (c *Config) GetProofTime() time.Duration {
	return time.Duration(c.GetProofTimeMicros()) * time.Microsecond
}
