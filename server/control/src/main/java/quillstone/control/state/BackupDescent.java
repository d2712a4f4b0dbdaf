package quillstone.control.state;

import quillstone.model.schema.LineageIdentity;

/**
 * What a backup, its list and the operator say of the lineage that it comes from.
 *
 * @param collection the name that its index had, which only ever raises a doubt
 * @param copyOf the operator's word that it has the documents of this present or deleted index, or
 *     empty
 * @param separate the operator's word that it is to join no index of this cluster
 */
public record BackupDescent(
    LineageIdentity identity, String collection, String copyOf, boolean separate) {}
