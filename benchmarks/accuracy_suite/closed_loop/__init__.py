"""Rounds in which every site distills from the last teacher before it uploads again."""
