package dev.mover.git.refs;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.background.ProcessorMeter;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of refs in name order. It is a persistent B+ tree: an update copies one path, so
 * readers keep a consistent snapshot and writers try out updates at logarithmic cost.
 *
 * <p>The leaves are the ref advertisement. A listing copies them, and the garbage collector sees no
 * object per ref.
 *
 * <p>The leaves of a large table are {@link RefPage}s of one file, which derived tables share. Any
 * read of such a table may throw {@link java.io.UncheckedIOException}, and needs the file to be
 * retained. Its builder's caller holds the first reference.
 */
public final class RefTable implements Iterable<Ref> {
  public static final RefTable EMPTY = new RefTable(RefLeaf.EMPTY, null);

  /** Builds a table, in linear time from the refs that arrive in name order. */
  public static final class Builder {
    private final List<RefNode> leaves = new ArrayList<>();
    private final List<Ref> lastLeafRefs = new ArrayList<>();
    private final List<Ref> unorderedRefs = new ArrayList<>();
    private final @Nullable RefPager pager;

    /** Builds a table on the heap. */
    public Builder() {
      pager = null;
    }

    public Builder(RefPager pager) {
      this.pager = pager;
    }

    /** Has the effect of {@link RefTable#withValue}. */
    public void addRef(Ref ref) {
      if (!unorderedRefs.isEmpty()
          || ref.getId().equals(ObjectId.zeroId())
          || (!lastLeafRefs.isEmpty()
              && ref.getName().compareTo(lastLeafRefs.getLast().getName()) <= 0)) {
        unorderedRefs.add(ref);
        return;
      }
      if (lastLeafRefs.size() == RefNode.MAX_ENTRY_COUNT) {
        RefLeaf leaf = RefLeaf.encodeRefs(lastLeafRefs);
        leaves.add(pager == null ? leaf : pager.pageLeaf(leaf));
        lastLeafRefs.clear();
      }
      lastLeafRefs.add(ref);
    }

    /** Returns whether the refs so far had ascending names and nonzero ids. */
    public boolean isOrdered() {
      return unorderedRefs.isEmpty();
    }

    public RefTable build() {
      List<RefNode> nodes = new ArrayList<>(leaves);
      RefLeaf lastLeaf = RefLeaf.encodeRefs(lastLeafRefs);
      nodes.add(lastLeaf);
      if (pager != null) {
        pager.finishFile(lastLeaf);
      }
      RefTable table = fromNodes(nodes, pager == null ? null : pager.getFile());
      for (Ref ref : unorderedRefs) {
        table = table.withValue(ref.getName(), ref.getId());
      }
      return table;
    }
  }

  private final RefNode root;

  private final @Nullable RefPageFile pageFile;
  private final RefPatterns hiddenRefs;

  /** The names of one block from {@code startName} up to {@code endName}. */
  private record BlockPart(RefBlock block, String startName, String endName) {}

  private RefTable(RefNode root, @Nullable RefPageFile pageFile) {
    this(root, pageFile, RefPatterns.NONE);
  }

  private RefTable(RefNode root, @Nullable RefPageFile pageFile, RefPatterns hiddenRefs) {
    this.root = root;
    this.pageFile = pageFile;
    this.hiddenRefs = hiddenRefs;
  }

  /**
   * Returns a view for lookups and listings, whose time does not depend on the number of refs that
   * it lacks. It shares this table's pages, and must not be updated.
   */
  RefTable withoutRefs(RefPatterns patterns) {
    return new RefTable(root, pageFile, patterns);
  }

  /** Returns the heap that the refs would take if none were in a page. */
  public long getContentBytes() {
    return root.getContentBytes();
  }

  /** Returns the heap that the table takes, without what the cache holds for its pages. */
  public long getHeapBytes() {
    return root.getHeapBytes();
  }

  /** Returns the size of the existing leaves that {@code updateCount} updates may copy. */
  public long estimateCopiedBytes(int updateCount) {
    long leafBytes = getContentBytes() / Math.max(1, getRefCount()) * RefNode.MAX_ENTRY_COUNT;
    return Math.min(getContentBytes(), updateCount * leafBytes);
  }

  public boolean hasPages() {
    return pageFile != null;
  }

  /** Keeps the pages readable until {@link #releasePages}. Returns false if they no longer are. */
  public boolean tryRetainPages() {
    return pageFile == null || pageFile.tryRetain();
  }

  public void releasePages() {
    if (pageFile != null) {
      pageFile.release();
    }
  }

  /** Returns the same refs in the pages of {@code pager}. What is on the heap enters the cache. */
  public RefTable withPages(RefPager pager) {
    List<RefNode> blocks = new ArrayList<>();
    ProcessorMeter meter = BackgroundScheduler.PROCESS.createProcessorMeter();
    for (RefBlock block : selectBlocks("")) {
      meter.awaitSliceIfDue();
      RefLeaf leaf = block.getLeafForScan();
      RefBlock replacement = pager.pageLeaf(leaf);
      if (replacement instanceof RefPage page && block.isResident()) {
        page.offerLeaf(leaf);
      }
      blocks.add(replacement);
    }
    return fromNodes(blocks, pager.getFile());
  }

  public int getRefCount() {
    return hiddenRefs.isEmpty()
        ? root.getRefCount()
        : selectPrefix("").stream().mapToInt(RefRange::getRefCount).sum();
  }

  public @Nullable Ref findRef(String name) {
    ObjectId id = getValue(name);
    return id.equals(ObjectId.zeroId()) ? null : new Ref(name, id);
  }

  /** Returns the ref's value, or the zero id if it is absent. */
  public ObjectId getValue(String name) {
    return hiddenRefs.matches(name) ? ObjectId.zeroId() : root.getValue(name);
  }

  /** Returns a table in which {@code name} has the value {@code id}; the zero id removes it. */
  public RefTable withValue(String name, ObjectId id) {
    return fromNodes(root.withValue(name, id), pageFile);
  }

  /** Returns the table after {@code updates}. If they are many, each leaf is copied once. */
  public RefTable withUpdates(List<RefUpdate> updates) {
    if (updates.size() < RefNode.MAX_ENTRY_COUNT + getRefCount() / RefNode.MAX_ENTRY_COUNT) {
      RefTable table = this;
      for (RefUpdate update : updates) {
        table = table.withValue(update.name(), update.newId());
      }
      return table;
    }
    List<RefUpdate> sorted = new ArrayList<>(updates);
    sorted.sort(Comparator.comparing(RefUpdate::name));
    List<RefBlock> blocks = getRefCount() == 0 ? List.of(RefLeaf.EMPTY) : selectBlocks("");
    List<RefNode> result = new ArrayList<>();
    int endIndex = 0;
    for (int blockIndex = 0; blockIndex < blocks.size(); blockIndex++) {
      int startIndex = endIndex;
      while (endIndex < sorted.size()
          && (blockIndex + 1 == blocks.size()
              || blocks.get(blockIndex + 1).compareFirstName(sorted.get(endIndex).name()) > 0)) {
        endIndex++;
      }
      if (startIndex == endIndex) {
        result.add(blocks.get(blockIndex));
      } else {
        mergeUpdates(blocks.get(blockIndex), sorted.subList(startIndex, endIndex), result);
      }
    }
    return fromNodes(result, pageFile);
  }

  /** Returns whether {@code name} is a directory of an existing ref, or the reverse. */
  public boolean hasPathConflict(String name) {
    for (int slash = name.indexOf('/'); slash >= 0; slash = name.indexOf('/', slash + 1)) {
      if (findRef(name.substring(0, slash)) != null) {
        return true;
      }
    }
    return !selectPrefix(name + '/').isEmpty();
  }

  /**
   * Returns the refs that start with {@code prefix}, in name order. No range is empty. The list is
   * a view that reads a page whenever its range is accessed.
   */
  public List<RefRange> selectPrefix(String prefix) {
    List<BlockPart> parts = new ArrayList<>();
    for (Range<String> names : hiddenRefs.selectOtherNames(prefix)) {
      String startName = names.lowerEndpoint();
      String endName = names.upperEndpoint();
      List<RefBlock> blocks = new ArrayList<>();
      root.collectBlocks(startName, endName, blocks);
      for (int index = 0; index < blocks.size(); index++) {
        RefBlock block = blocks.get(index);
        // Every block but the first starts inside the range, or at its end.
        if (block.compareFirstName(endName) < 0
            && (index > 0 || selectRange(block, startName, endName).getRefCount() > 0)) {
          parts.add(new BlockPart(block, startName, endName));
        }
      }
    }
    return Lists.transform(parts, part -> selectRange(part.block, part.startName, part.endName));
  }

  /** Memoizes the target of every ref, so that no listing or fetch has to read their objects. */
  public void peelAllRefs(TagPeeler peeler) throws IOException {
    ProcessorMeter meter = BackgroundScheduler.PROCESS.createProcessorMeter();
    for (RefRange range : selectPrefix("")) {
      meter.awaitSliceIfDue();
      if (range.hasAnnotatedTags(peeler)) {
        for (int index = 0; index < range.getRefCount(); index++) {
          var _ = range.findTagTarget(index, peeler);
        }
      }
    }
  }

  @Override
  public Iterator<Ref> iterator() {
    return hiddenRefs.isEmpty()
        ? root.iterator()
        : Iterators.filter(root.iterator(), ref -> !hiddenRefs.matches(ref.getName()));
  }

  @Nullable RefPageFile getPageFile() {
    return pageFile;
  }

  private static RefRange selectRange(RefBlock block, String startName, String endName) {
    RefLeaf leaf = block.getLeafForListing();
    // Most leaves of a long listing match entirely, and need no search.
    int lastIndex = leaf.getRefCount() - 1;
    int startIndex = leaf.compareName(0, startName) >= 0 ? 0 : leaf.findLowerBound(startName);
    int endIndex =
        leaf.compareName(lastIndex, endName) < 0 ? lastIndex + 1 : leaf.findLowerBound(endName);
    return new RefRange(block, leaf, startIndex, endIndex);
  }

  private List<RefBlock> selectBlocks(String prefix) {
    List<RefBlock> blocks = new ArrayList<>();
    root.collectBlocks(prefix, prefix + Character.MAX_VALUE, blocks);
    return blocks;
  }

  /** {@code updates} are in name order, and the last one of a name wins. */
  private static void mergeUpdates(RefBlock block, List<RefUpdate> updates, List<RefNode> leaves) {
    Deque<Ref> existing = new ArrayDeque<>();
    block.forEach(existing::add);
    List<Ref> refs = new ArrayList<>();
    for (RefUpdate update : updates) {
      while (!existing.isEmpty() && existing.element().getName().compareTo(update.name()) <= 0) {
        refs.add(existing.remove());
      }
      if (!refs.isEmpty() && refs.getLast().getName().equals(update.name())) {
        refs.removeLast();
      }
      if (!update.isDeletion()) {
        refs.add(new Ref(update.name(), update.newId()));
      }
    }
    refs.addAll(existing);
    Lists.partition(refs, RefNode.MAX_ENTRY_COUNT)
        .forEach(part -> leaves.add(RefLeaf.encodeRefs(part)));
  }

  private static RefTable fromNodes(List<RefNode> nodes, @Nullable RefPageFile pageFile) {
    if (nodes.size() <= 1) {
      return new RefTable(nodes.isEmpty() ? RefLeaf.EMPTY : nodes.getFirst(), pageFile);
    }
    return fromNodes(
        Lists.partition(nodes, RefNode.MAX_ENTRY_COUNT).stream()
            .<RefNode>map(children -> new RefInnerNode(new ArrayList<>(children)))
            .toList(),
        pageFile);
  }
}
