package dev.tenure.core.execution;

import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.value.ContextResolver;
import dev.tenure.core.value.ObjectIdentities;
import dev.tenure.core.value.UnknownMember;
import java.util.List;

/** Resolves the arguments of follow-up events, whose immutable objects keep their identity. */
record FollowUpResolver(ContextTable table) implements ContextResolver, ObjectIdentities.Provider {
  @Override
  public Object resolveContext(ContextKey key, Class<?> declaredType) {
    return table.resolveContext(key, declaredType);
  }

  @Override
  public ContextKey getContextKey(Object context) {
    return table.getContextKey(context);
  }

  @Override
  public boolean isClientInput() {
    return false;
  }

  @Override
  public boolean isFollowUp() {
    return true;
  }

  @Override
  public boolean isSuppliedComponent(Class<?> recordClass, int memberId) {
    return table.getCatalog().isSuppliedComponent(recordClass, memberId);
  }

  @Override
  public ObjectIdentities getIdentities() {
    return table.getIdentities();
  }

  @Override
  public void retainUnknownMembers(Object struct, List<UnknownMember> members) {
    table.retainUnknownMembers(struct, members);
  }

  @Override
  public List<UnknownMember> getUnknownMembers(Object struct) {
    return table.getUnknownMembers(struct);
  }
}
