package dev.tenure.core.hook;

/** The input of a regular expression. Each read is a step, so backtracking ends with the run. */
final class CountedText implements CharSequence {
  private final CharSequence text;
  private final RunScope scope = RunScope.getCurrent();

  CountedText(CharSequence text) {
    this.text = text;
  }

  @Override
  public int length() {
    return text.length();
  }

  @Override
  public char charAt(int index) {
    if (scope.limitsLibraryCalls()) {
      scope.countSteps(1);
    }
    return text.charAt(index);
  }

  @Override
  public CharSequence subSequence(int start, int end) {
    return text.subSequence(start, end);
  }

  @Override
  public String toString() {
    return text.toString();
  }
}
