# Text that is not JSON moved money

**Found by** an independent regression test of the input formats.

**Symptom.** `"amount": 250E`, an exponent without digits, got HTTP 200 and debited 250.

**Cause.** The codec left the syntax to protojson, whose number parser accepts that. Every JSON method and `pollard submit` use the codec.

**Fix.** Whatever protojson accepts must also pass `encoding/json.Valid`. protojson runs first, since its errors name the field.

**Cost.** One more scan of the requests that the fast path does not read. Plain transfers are not scanned again.

**Test.** `TestOnlyValidJSONIsDecoded` inserts random characters into three requests.
