# A stored `Ref` key took the class of a static constant

**Found by** an independent tester. A `Set<Ref<Account>>` held `Account/reserve`, and the program had the constant `Ref.of(Savings.class, "reserve")`. `Tenure.findContext(key)` was empty although the account existed.

**Cause.** [An earlier fix](library-constant-loses-identity.md) read a key as the first equal constant, and `Ref.equals` ignores the subclass. No release had this regression.

**Fix.** A `Ref` key is read as a constant only if that has the key's declared class.

**Cost.** A constant of another class is read back from a key as an equal `Ref`, not as the same object.

**Test.** `RefKeyTest`.
