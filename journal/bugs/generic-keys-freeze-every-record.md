# A generic map kept every record from losing a component

**Found by** an independent review. With a `Map<K, V>` in any context, the change was refused as "part of stored map keys".

**Cause.** Any record can be such a key, and the check reads only declarations.

**Fix.** The descriptor tells possible keys from declared ones, and `--drop` confirms the removal from a possible one. Accepting it outright would
be wrong, since a client can pass any record as a `K`. A class that a descriptor of format 1 records as a key remains one.

**Test.** `SchemaDescriptorTest.componentThatOnlyATypeVariableCouldMakeAKeyIsRemovedOnConfirmation`.
