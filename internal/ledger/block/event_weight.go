package block

// GetEventWeight returns the operation's share of a response of the feed, in the unit of Weight. A response holds whole blocks, and
// fits gRPC's default limit of 4 MiB up to an event weight of MaxWeight. Leaders observe that limit; it is no rule of validity.
func (o *Operation) GetEventWeight() int {
	if o.Kind == KindSetLimits {
		return 2 // The event has the ID and the reference twice.
	}
	return o.Weight()
}
