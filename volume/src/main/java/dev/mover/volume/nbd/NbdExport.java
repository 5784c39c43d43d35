package dev.mover.volume.nbd;

/**
 * The volume that an export name grants access to.
 *
 * @param attachment the attachment that must be current; a read-only export may pass 0 for any
 * @param readOnly the export refuses writes, and connecting to it fences no writer
 */
public record NbdExport(String resourceId, long attachment, boolean readOnly) {}
