package dev.mover.git.fetch;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.math.LongMath;
import java.net.URLDecoder;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jgit.lib.Constants;

/**
 * The filter of a partial clone. It never applies to objects that the client names itself.
 *
 * @param blobLimitBytes blobs of this size or more are omitted
 * @param depthLimit trees and blobs at this depth or more are omitted; a root tree has depth 0
 * @param typeMask has the bit {@code 1 << type} for each type that is included
 */
record ObjectFilter(long blobLimitBytes, long depthLimit, int typeMask) {
  static final long UNLIMITED = Long.MAX_VALUE;

  private static final int ALL_TYPES = -1;
  static final ObjectFilter NONE = new ObjectFilter(UNLIMITED, UNLIMITED, ALL_TYPES);

  private static final int MAX_SPECIFICATION_LENGTH = 1000;
  private static final Pattern LIMIT = Pattern.compile("(blob:limit=|tree:)(\\d{1,18})([kmgKMG]?)");

  static ObjectFilter parse(String specification) throws FetchRefusedException {
    if (specification.equals("blob:none")) {
      return new ObjectFilter(UNLIMITED, UNLIMITED, ~(1 << OBJ_BLOB));
    }
    Matcher limit = LIMIT.matcher(specification);
    if (limit.matches()) {
      int exponent = List.of("", "k", "m", "g").indexOf(Ascii.toLowerCase(limit.group(3)));
      long value =
          LongMath.saturatedMultiply(Long.parseLong(limit.group(2)), 1L << (10 * exponent));
      return limit.group(1).equals("tree:")
          ? new ObjectFilter(UNLIMITED, value, ALL_TYPES)
          : new ObjectFilter(value, UNLIMITED, ALL_TYPES);
    }
    for (int type = OBJ_COMMIT; type <= OBJ_TAG; type++) {
      if (specification.equals("object:type=" + Constants.typeString(type))) {
        return new ObjectFilter(UNLIMITED, UNLIMITED, 1 << type);
      }
    }
    if (specification.startsWith("combine:")
        && specification.length() <= MAX_SPECIFICATION_LENGTH) {
      return parseCombination(specification.substring("combine:".length()));
    }
    throw new FetchRefusedException("filter '" + specification + "' is not supported");
  }

  boolean includesType(int type) {
    return (typeMask & (1 << type)) != 0;
  }

  /** Returns whether an object's depth, and not only its type and size, decides about it. */
  boolean dependsOnDepth() {
    return depthLimit != 0 && depthLimit != UNLIMITED;
  }

  /** Returns whether any tree or blob at {@code depth} can be included. */
  boolean includesDepth(int depth) {
    return depth < depthLimit && (includesType(OBJ_TREE) || includesType(OBJ_BLOB));
  }

  private static ObjectFilter parseCombination(String parts) throws FetchRefusedException {
    ObjectFilter result = NONE;
    for (String part : Splitter.on('+').split(parts)) {
      ObjectFilter next;
      try {
        next = parse(URLDecoder.decode(part, ISO_8859_1));
      } catch (IllegalArgumentException e) {
        throw new FetchRefusedException("filter '" + part + "' is malformed: " + e.getMessage());
      }
      result =
          new ObjectFilter(
              Math.min(result.blobLimitBytes, next.blobLimitBytes),
              Math.min(result.depthLimit, next.depthLimit),
              result.typeMask & next.typeMask);
    }
    return result;
  }
}
