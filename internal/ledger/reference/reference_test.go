package reference

import "testing"

func TestUnicodeFormsOfAReferenceShareOneReservation(t *testing.T) {
	composed, decomposed := NewReservation("caf\u00e9", 0, 0, 4), NewReservation("cafe\u0301", 0, 0, 4)
	if composed.Shard(4) != decomposed.Shard(4) || !composed.IsSameRequest(&decomposed) {
		t.Errorf("NFC and NFD have different reservations: %+v and %+v", composed, decomposed)
	}
}
