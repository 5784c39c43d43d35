package dev.mover.git;

import static org.assertj.core.api.Assertions.assertThat;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.io.IOException;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;

class StoredChainTest extends RepositoryFixture {
  /** The base is too large for the object cache, so each delta decodes its whole chain. */
  @Test
  void depthOfAStoredChainDoesNotMakeAThinPushExceedItsLimit() throws IOException {
    PushBuilder history = new PushBuilder();
    byte[] content = new byte[33 << 20];
    ObjectId blob = history.addObject(OBJ_BLOB, content);
    for (int depth = 0; depth < 10; depth++) {
      blob = history.addDelta(OBJ_BLOB, content, Ints.toByteArray(depth));
      content = Bytes.concat(content, Ints.toByteArray(depth));
    }
    assertThat(repository.commitPush(history.createRef("refs/tags/base", blob).build())).isEmpty();
    PushBuilder push = new PushBuilder();
    for (int index = 0; index < 14; index++) {
      push.createRef(
          "refs/tags/edit-" + index, push.addDelta(OBJ_BLOB, content, Ints.toByteArray(index)));
    }

    assertThat(repository.commitPush(push.build())).isEmpty();
  }
}
