# A committed keyed request is misreported across a deployment

The cost below is superseded by [64-bit hashes](../wide-key-fingerprints.md).

**Found by** an independent tester, in three forms.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A look-up said `refused`, 24 of 24 times | It had joined a pending call with its key, and shared the refusal of that call's stale version pin | That refusal ends only a call with a stale pin, and a joined request takes over | `ClientProtocolTest.lookUpDoesNotShareTheRefusalOfAStalePin` |
| A committed write got 502, which means that nothing was sent | Its first copy committed, and its second was refused for its pin. Loading the new version then timed out | After more than one copy the refusal counts as unknown. If the request cannot be converted and sent again, the answer is 504 with its id | `ClientProtocolTest.stalePinOfAResentCopyLeavesTheOutcomeUnknown`, `EventRoutesTest.errorAfterADeploymentIsUnknownIfACopyMayHaveCommitted` |
| An identical repetition got 422 after a compatible change | The key's fingerprint covered the call as the current version encodes it, and its result type | It also has a hash of the HTTP path and body, and either part may match. The result type is a third part: if it differs, the outcome comes without its result | `EventRoutesTest.identicalRequestIsTheSameCallInEveryVersion`, `ChangedMethodsTest.storedOutcomeIsNotReadAsAnotherResultType` |

The tester's three scripts pass.

**Cost.** The three parts share the fingerprint's 64 bits, so a key that is reused for another call goes unnoticed once in 2^23 such mistakes.
A pinned payload has four more bytes.

A Java client that is rebuilt with other parameter classes calls another method, and still gets a mismatch.
