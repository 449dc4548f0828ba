# The national peak with its backup on

**Questions,** which need a billion accounts and a million payments a second, and so about 640 cores:

1. Does the one uploader stay within 5 s of the chain at that rate, with most blocks in other regions?
2. What takes the time in the 12 s after a region's loss, and what refuses payments at its return?
3. What are the tails now?
