package block

const (
	// labelFieldBytes is what the labels add to an event besides the text of the external ID.
	labelFieldBytes = 16
	// textBytesPerWeight is the text above MaxShortReferenceBytes for which an event weighs 1 more. The rest of that unit's
	// share of a response is for the expiry with which a leader may fill the block instead.
	textBytesPerWeight = 256
)

// GetEventWeight returns the executed operation's share of a response of the feed, in the unit of Weight. A response holds whole blocks,
// and fits gRPC's default limit of 4 MiB up to an event weight of MaxWeight. Leaders observe that limit; it is no rule of validity.
func (o *Operation) GetEventWeight() int {
	textBytes := len(o.GetReference())
	if labels := o.GetLabels(); labels != (Labels{}) {
		textBytes += len(labels.ExternalID) + labelFieldBytes
	}
	return o.computeEventWeight(textBytes)
}

// GetMaxEventWeight bounds the request's GetEventWeight, whatever it inherits. For a remote member it includes that of its escrow's return.
func (o *Operation) GetMaxEventWeight() int {
	if o.Kind == KindCapture || o.Kind == KindRefund {
		return o.computeEventWeight(MaxReferenceBytes + MaxExternalIDBytes + labelFieldBytes)
	}
	weight := o.GetEventWeight()
	if o.GetStage() == StagePayout {
		textWeight := weight - o.Weight()
		return weight + 1 + textWeight
	}
	return weight
}

func (o *Operation) computeEventWeight(textBytes int) int {
	weight := o.Weight() + (max(textBytes-MaxShortReferenceBytes, 0)+textBytesPerWeight-1)/textBytesPerWeight
	if o.Kind == KindSetLimits {
		return 2 * weight // The event has the ID and the reference twice.
	}
	return weight
}
