package dev.mover.protocol.namespace;

import java.util.AbstractList;
import java.util.List;
import java.util.function.Function;

/** An unmodifiable view that applies a function each time that an element is read. */
final class MappedList<S, T> extends AbstractList<T> {
  private final List<S> sources;
  private final Function<S, T> function;

  MappedList(List<S> sources, Function<S, T> function) {
    this.sources = sources;
    this.function = function;
  }

  @Override
  public T get(int index) {
    return function.apply(sources.get(index));
  }

  @Override
  public int size() {
    return sources.size();
  }
}
