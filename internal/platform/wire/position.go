package wire

// IsBefore reports whether a log that ends at p is less up to date than one that ends at other. A nil
// position is the start of the log.
func (p *LogPosition) IsBefore(other *LogPosition) bool {
	if p.GetTerm() != other.GetTerm() {
		return p.GetTerm() < other.GetTerm()
	}
	return p.GetIndex() < other.GetIndex()
}

// MaxPosition returns the more up-to-date of two positions.
func MaxPosition(first, second *LogPosition) *LogPosition {
	if first.IsBefore(second) {
		return second
	}
	return first
}
