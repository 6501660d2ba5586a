package io.termflow.protocol.model;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The owner and the access control list of an object.
 *
 * @param owner null for an object that no statement has given an owner; {@link
 *     AccessCatalog#getOwner} then selects an administrator
 * @param grants null for {@link ObjectKind#listInitialGrants}
 */
public record Acl(@Nullable String owner, @Nullable List<Grant> grants) {
  public static final Acl INITIAL = new Acl(null, null);

  /** Returns the names of the roles that cannot be dropped while the object has this list. */
  public List<String> listRoleNames() {
    return Stream.concat(
            Stream.ofNullable(owner),
            Objects.requireNonNullElse(grants, List.<Grant>of()).stream()
                .flatMap(grant -> Stream.of(grant.grantee(), grant.grantor())))
        .filter(name -> !name.equals(Grant.PUBLIC))
        .toList();
  }
}
