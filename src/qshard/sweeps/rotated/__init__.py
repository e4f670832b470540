"""Tables and programs that apply terms through rotated bases, on either storage."""
