package reference

import (
	"fmt"
	"testing"

	"github.com/pollard-pay/pollard/test/knownbug"
)

func TestUnicodeFormsOfAReferenceShareOneReservation(t *testing.T) {
	var err error
	if composed, decomposed := NewReservation("caf\u00e9", 0, 0, 4), NewReservation("cafe\u0301", 0, 0, 4); composed.ID != decomposed.ID {
		err = fmt.Errorf("NFC and NFD have different reservations: %v and %v", composed.ID, decomposed.ID)
	}
	knownbug.ExpectFailure(t, "different reservations", err)
}
